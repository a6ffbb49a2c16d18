# Open: a large checkpoint that has lost its files is recommended

**How it showed.** The only shard of a checkpoint over 1 GiB was deleted. `resume` gave it all the same, and it stayed pinned. The job
itself finds the damage, and falls back if an older one is left.

**Cause.** A large checkpoint's certificate lists only its manifest, and no certificate lists files in subfolders.

**Fix.** None has been tried yet. The plan is to check that every file is there at its size, and to say when none was hashed.

**Test.** `tests/torch/test_keeping.py::test_a_large_checkpoint_that_has_lost_a_file_is_not_offered`, which is expected to fail.
