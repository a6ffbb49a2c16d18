# Under the launcher no update had a ballot

**Problem.** An update is voted on only if no foreign hook runs around the optimizer's step. The launcher's own hook, which refuses unaudited optimizers, passed for one. So a replicated update that a chip got wrong twice alike stopped the job, and named nobody.

**Fix.** That hook is a `StepWatcher`, as the audit's others are.

**Test.** `test_a_wrong_last_update_fails_a_script_that_never_calls_end_training` demanded only the stop. It now demands the chip's name.
