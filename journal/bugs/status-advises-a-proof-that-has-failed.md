# `status` advised a proof that had just failed

**How it showed.** A chip erred unseen in step 14, and was named in step 28. `status` advised a proof of step 27, which failed at step 14. It then gave the same command again. Checkpoint 10 could have been proved.

**Found by** a rehearsal of a whole incident, in which the operator only followed what was printed.

**Cause.** The advice was always the oldest checkpoint whose proof would clear the newest. A dissent only added to the doubt.

**Fix.** No proof is advised that has failed.

| after | the advice |
|---|---|
| A dissent, or a look back that confirms an error | The newest checkpoint in doubt that it does not reach. If none is left, `status` says so, and whether any other checkpoint is |
| A framework has pruned that one | The next that has its files |
| A refusal, as of an unseeded script | The job's reason. The service never hears of a refusal, so the command keeps it in the run's folder, and only `status` and `resume` show it |

We considered advising the same proof until a second verifier agrees, since the first may have erred. But verifiers on the same hosts never count as two, and a dissent without suspects is never confirmed, so that advice could go on for ever. It is now a sentence, and no command.
A dissent's own mark could not decide either: it is not set where a failed sample has withdrawn the checkpoint too. So dissents are traced by themselves.

**Test.** `cmd/replayaudit/advice_test.go`.
