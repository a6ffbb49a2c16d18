# A folder's failed attempt tainted the training that it then took in

**How it showed.** A run failed in step 1, and was then started from another run's checkpoint of attempt 1. All its healthy training was tainted.

**Found by** an independent review of the exact library.

**Cause.** Attempts with the same number were refused only if the folder had a checkpoint after step 0.

**Fix.** They are always refused, with the advice to use a new folder.

**Test.** `tests/exact/test_reopening.py::test_no_run_goes_on_from_anothers_attempt_whose_number_it_has_used`

**Cost.** A folder in which a job was started by mistake cannot be used for that.
