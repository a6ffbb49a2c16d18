# An heir's folder of pins shut out the run's owner

**How it showed.** After root began a run from one whose folder had mode 750, that run pruned nothing.

**Found by** an independent review of the core.

**Cause.** `begun-from` got that mode, but another owner and group.

**Fix.** It is always readable. The run's folder already keeps others out.

**Test.** `tests/library/test_failing_storage.py::test_an_heirs_umask_does_not_hide_the_pins_from_their_run`

**Cost.** None. No release had this bug.
