# A Lightning checkpoint that lacked changed weights was certified

**How it showed.** An independent tester of the frameworks' fixes had `on_save_checkpoint` drop all that needs no gradient, including a teacher that follows the student. The checkpoints were `screened` and could be proved, but no job could resume from them. Dropping a frozen backbone's unchanged buffers, however, tainted.

**Cause.** [An earlier fix](lightning-hooks-taint-every-checkpoint.md) asked only whether a weight is frozen now.

**Fix.** A frozen weight or a buffer may be missing only if loading the checkpoint did not change it, and its fingerprint is still what it was as training began. A verifier has the same rule.

**Test.** `test_a_hook_that_leaves_out_a_changed_buffer_taints`, `test_a_frozen_weight_that_changed_before_a_restart_must_be_saved` and `test_a_hook_may_leave_frozen_buffers_out` in `tests/frameworks/test_lightning.py`.

**Cost.** One more pass over the weights at a start, and three at a restart. Whether the script makes the same weights again shows only at a restart, which is refused if it does not.
