# An answer that lacked the verdict cleared a convicted chip

**How it showed.** Under TLS the named host's agent was down. The same run restarted on its named chip.

**Found by** an independent review of a cluster with TLS.

**Cause.** `machines` lists a verdict only once its host has called, and a fresh answer overrode the run's own convictions. So it did while the evidence was still in the spools.

**Fix.** Only a recorded repair clears a chip that the run has convicted.

**Test.** `tests/exact/test_reopening.py::test_only_a_repair_clears_a_chip_that_the_run_has_convicted`

**Cost.** If the evidence is lost there is nothing to repair, and a person must delete `convicted`. The refusal says so.
