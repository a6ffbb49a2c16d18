# A failed checksum in the second run after a restart named nobody

**How it showed.** An independent tester of the fixes found it. A chip got a product wrong in the second run of a restart's first step. The weights stayed right, but the chip was neither named nor a suspect.

**Cause.** [An earlier fix](a-rerun-replaces-a-step-that-it-does-not-repeat.md) dropped a second run that had other values, and its alarms with it.

**Fix.** A second run with an alarm or a failed exchange is kept, and gets its inquest.

**Test.** `test_a_chip_that_errs_in_the_second_run_after_a_restart_is_named` in `tests/torch/test_no_trace.py`.

**Cost.** Such a fault stops the job, or is repaired, like any other.
