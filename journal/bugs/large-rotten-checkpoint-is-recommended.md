# A large checkpoint that had lost its files was recommended

**How it showed.** The only shard of a checkpoint over 1 GiB was deleted. `resume` gave it all the same, and it stayed pinned.

**Cause.** A large checkpoint's certificate lists only its manifest, and no certificate lists files in subfolders.

**Fix.** The service, the agents and `resume` read the certified manifest, and check that each file of it is there at its size. The audit's
own manifest has only the total size, so that is compared. `resume` says when it has not hashed every file.

**Test.** `tests/torch/test_keeping.py::test_a_large_checkpoint_that_has_lost_a_file_is_not_offered`, and
`tests/torch/test_state.py::test_a_large_checkpoint_with_a_shard_that_is_gone_or_torn_is_not_offered`

**Cost.** One `stat` for each file in each check. Rot that keeps the size is still found only by the job that loads it.
