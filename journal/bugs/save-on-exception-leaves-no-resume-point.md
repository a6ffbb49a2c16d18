# A save on an exception left no resume point

**How it showed.** With Lightning's `save_on_exception` and one name, a stop by the audit left no usable certificate.

**Cause.** A save in mid-step moved the good checkpoint over the certified copy, and reported nothing.

**Fix.** It moves files and folders as any save does. The group may be broken then, so each host reports the new place alone, and leaves
a mark in the run's folder. Nothing is moved until enough hosts have done so for a certificate. If they do not come, the save is refused.

**Test.** `tests/frameworks/test_lightning.py::test_a_save_on_the_audits_own_stop_leaves_a_resume_point`, and
`tests/torch/test_keeping.py::test_a_save_as_the_job_stops_leaves_a_resume_point`

**Cost.** One more barrier in each of Lightning's saves. A rank that saves alone waits a minute before it fails.
