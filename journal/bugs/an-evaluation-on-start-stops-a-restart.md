# `eval_on_start` ended a restarted job

**Found by** an independent review of [the fix for patience](a-restart-renews-trainers-patience.md).

**How it showed.** A job with `eval_on_start` and `EarlyStoppingCallback(1)` restarted from step 5, trained one step and exited with 0. The unbroken job ends at 15.

**Cause.** The restart evaluates the loaded weights again, which is no improvement, so the callback asks for a stop. Its count was put back, but that request was not.

**Fix.** Where the count is put back, so is a request that this evaluation has caused. A verifier does the same.

**Test.** `test_the_evaluation_at_a_restarts_start_stops_no_training`.

**Cost.** None.
