# A case from before a repair barred the repaired chip

**How it showed.** A restart on a repaired chip replayed a case from before the repair. The chip was no witness from then on, so a job of three hosts could name nobody. After a move of the folder, the service even named it again.

**Found by** an independent review of the exact library.

**Cause.** Only the judge asked whether a case came before a repair, and it cannot tell for a run that has moved.

**Fix.** The folder notes the last attempt before it heard of each repair. A conviction up to there bars nothing, and after a move such a case is not reopened.

**Test.** `tests/exact/test_reopening.py::test_a_case_from_before_a_repair_does_not_bar_the_chip`, and `test_a_moved_run_does_not_hear_a_case_from_before_a_repair`

**Cost.** A new file, `repaired-after`. If the chip erred after its repair but before the run's next start, only the service's verdict bars it. A job that hears such a case in its own step still stops once.
