# A healthy `Trainer` run stays withdrawn if an inexact restart's checkpoint is pruned

**How it showed.** A job saved at an epoch's last step, before that epoch's evaluation, and restarted there. `Trainer` then skips the evaluation, which draws a seed. A proof that passes that step differs, and its retry needs the checkpoint, which `save_total_limit` may have deleted.

**Found by** a test of retention after a change of ranks.

**Cause.** A verifier does as a restart did only if it loads the same checkpoint.

**Still open.** No fix was tried. The restart could make up the evaluation, as a verifier does. To keep every restart's checkpoint until it is proved would fill the disk of a run that nobody verifies.

**Test.** `test_a_restart_that_skips_an_evaluation_is_proved_though_its_checkpoint_is_pruned`, an expected failure.
