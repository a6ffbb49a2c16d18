# FSDP2 over tensor parallelism was refused on PyTorch 2.11

**How it showed.** The job stopped with a `SetupError` about `_StridedShard` at its first checkpoint.

**Cause.** A checkpoint describes each tensor's placement, and is loaded with only known classes allowed. 2.11 leaves this placement off its list.

**Fix.** The library adds it, as later versions do.

**Test.** `test_the_placement_of_fsdp2_over_tensor_parallelism_can_be_loaded` in tests/torch/test_old_pytorch.py, and the `fsdp+tp` jobs under `make test-oldest`.

**Cost.** None.
