# A changed frozen weight that a Lightning module's `state_dict` leaves out was not missed

**How it showed.** A module dropped its teacher, which follows the student, in an override of `state_dict`. Its checkpoints were `screened`, and one was proved `clean`, but every restart was refused, since the weights differed.

**Found by** an independent tester who attacked the fix for a hook that does the same.

**Cause.** The adapter expected what `state_dict` gives, and a weight that no optimizer has may be missing.

**Fix.** Such a weight must be in `state_dict`, or be as the script made it, or be in the checkpoint under another key. If not, the checkpoint is tainted, and the warning names the weight. To equal another of the module's weights is not enough. What a restart sets though its checkpoint lacks it, as in `on_load_checkpoint`, counts as made by the script.

Buffers that `state_dict` leaves out taint nothing, as before. A restart without them is not refused, and goes on with the script's values as an unaudited one does.

**Test.** `test_a_module_that_leaves_out_a_changed_buffer_taints` in `tests/frameworks/test_lightning.py`, and for healthy jobs the one after it.

**Cost.** In each save rank 0 fingerprints the untrained weights that `state_dict` lacks. A changed one that the script saves in another form, or computes again as it loads, now taints too: keep it in `state_dict`.
