# A chip that always got one total's checksum wrong was never named

**How it showed.** Every chip is listed as a suspect, and each restart stops at the same step.

**Cause.** `ExactInquest._copies` accuses a dissenter only if its copy changed after arriving.

**Fix.** It is also accused if it has the majority's bytes and another checksum.

**Test.** `tests/exact/test_restarts.py::test_a_chip_that_always_gets_one_totals_checksum_wrong_is_convicted`.

**Cost.** None.
