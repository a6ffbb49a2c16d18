# A Lightning restart lost all random state but PyTorch's on the CPU

**How it showed.** An independent tester of the frameworks restarted a job that draws from NumPy. It had other weights than an unbroken one, and `verify` withdrew it with three healthy suspects.

**Cause.** The adapter saved only `torch.get_rng_state()`. It also put that back before Lightning's set-up, so what `train_dataloader` or `on_train_start` drew was drawn twice.

**Fix.** A checkpoint has each rank's Python, NumPy and CUDA state too, and they are read back. They are put back where an unbroken job goes on: at the loader's iterator, and past the first hooks. A proof compares PyTorch's.

**Test.** `test_a_restart_has_every_generator_as_an_unbroken_job_has_it` and `test_a_checkpoint_with_only_pytorchs_generator_is_resumed_and_proved` in `tests/frameworks/test_lightning.py`. The CUDA part has not run on a GPU.

**Cost.** 14 KB for each rank in a checkpoint, under new keys, and one more gather. An older checkpoint loads as before, without those states.
