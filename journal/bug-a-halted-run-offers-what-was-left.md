# After a halt, `resume` gave the checkpoint that the operator had left

**How it showed.** A chip's errors passed the exact check from step 23, and a sample halted the run at step 85. The operator went back to step 20 and lifted the halt, as the runbook says. The job was killed before its next checkpoint, and `resume` gave the corrupt step 80 as `clean`.

**Found by** an independent tester of the operator's tools.

**Cause.** The checkpoints of the restart were tainted by the halt, so step 80 was still the newest one on offer.

**Fix.** Once a later attempt has a checkpoint of any grade, one from before the halt is offered only if the newest descends from it. Retention follows the same rule.

**Test.** `TestWhatAnOperatorWentBackPastAtAHaltIsNotOfferedAgain` in `cmd/replayaudit/halts_test.go`.

**Cost, and what stays.** Until then, `resume` gives the newest checkpoint from before the halt, though the runbook says not to rely on its grade. An error that passes the exact check is outside the fault model, and how far to go back is the operator's decision: fault tests require that a halted run can restart.
