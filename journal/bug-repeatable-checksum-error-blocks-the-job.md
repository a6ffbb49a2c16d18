# Open: a chip that always gets one total's checksum wrong is never named

**How it shows.** Every chip is listed as a suspect, and each restart stops at the same step.

**Cause.** `ExactInquest._copies` accuses a dissenter only if its copy changed after arriving.

**What was tried.** Nothing yet. A chip that has the majority's bytes and another checksum should be accused.

**Test.** `tests/exact/test_restarts.py::test_a_chip_that_always_gets_one_totals_checksum_wrong_is_convicted` is an expected failure.
