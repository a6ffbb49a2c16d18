# Lightning's hooks tainted every checkpoint of a healthy job

**How it showed.** An independent tester of the frameworks used `ModelPruning`, and an `on_save_checkpoint` that deletes a frozen weight. No checkpoint was usable.

**Cause.** The adapter expected all of the module's `state_dict` in the file.

**Fix.** Frozen weights that the hooks leave out are not expected, by the job or by a verifier. `ModelPruning` is refused at the start, since its checkpoints lack the masks that a restart needs.

**Test.** `test_a_hook_may_leave_frozen_weights_out` and `test_model_pruning_is_refused` in `tests/frameworks/test_lightning.py`.

**Cost.** A pruning job cannot be audited. A verifier compares the saved frozen weights on rank 0 alone.
