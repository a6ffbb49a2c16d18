# A start at step 0 trained over what lay behind a bad save

**How it showed.** If the newest checkpoint in the output folder was the run's own and tainted, older ones of other training were overwritten. And a script that asks for its newest checkpoint itself, as under TorchTitan, DeepSpeed and Megatron, overwrote whatever lay under the name of a failed first save.

**Cause.** The search for earlier training ended at a tainted checkpoint, which stayed in place. Those three frameworks had no such search.

**Fix.** Every worthless checkpoint is moved aside, and the search goes on. Where a framework has none, it covers the failed save and the checkpoints beside it.

**Test.** `test_a_tainted_checkpoint_does_not_hide_older_training` and `test_a_script_that_asks_for_a_failed_save_does_not_train_over_it` in `tests/torch/test_restarts.py`.

**Cost.** Tainted checkpoints of a run that begins again stay on disk.
