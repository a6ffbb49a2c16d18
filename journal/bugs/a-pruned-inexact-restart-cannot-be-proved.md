# A healthy `Trainer` run stays withdrawn if an inexact restart's checkpoint is pruned

**How it showed.** A job saved at an epoch's last step, before that epoch's evaluation, and restarted there. `Trainer` then skips the evaluation, which draws a seed. A proof that passes that step differs, and its retry needs the checkpoint, which `save_total_limit` may have deleted.

**Found by** a test of retention after a change of ranks.

**Cause.** A verifier does as a restart did only if it loads the same checkpoint.

**Fix.** A step log says whether its save came before the epoch's end. A verifier that passes a restart from such a save skips that evaluation too. At any restart it also starts its persistent workers anew, since they draw a seed. Every step is compared as before, so nothing is excused.

An independent review found that a first version withdrew a healthy job with `eval_on_start`. Such a restart seeds its evaluation's workers before it loads the random state, so the verifier now keeps those: `test_a_pruned_restart_that_evaluates_first_keeps_those_workers`.

To make up the evaluation in the restart would give the job other bits than it has without the audit. To keep every restart's checkpoint until it is proved would fill the disk of a run that nobody verifies.

**Test.** `test_a_restart_that_skips_an_evaluation_is_proved_though_its_checkpoint_is_pruned`, `test_a_pruned_restart_that_seeded_its_persistent_workers_again_is_proved` and `test_a_fault_after_a_skipped_evaluation_is_withdrawn_from_its_own_step`.

**Cost.** One more field in a step log. A save of an earlier release lacks it, so a restart from that still needs its checkpoint.

**Still open.** So does a restart that reads other data, as with `ignore_data_skip` or a collator that draws, or that loses some of the script's own state. The verifier would have to save and begin `train` again in the middle of a proof, which was not tried: `test_a_pruned_restart_that_read_other_data_is_proved`.
