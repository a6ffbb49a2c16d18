# A meta tensor in a batch crashed the audit

**How it showed.** Its fingerprint or its copy failed, with an error about drivers or kernels. A zero tensor did not crash here, but no other rank could replay its batch.

**Found by** an independent tester.

**Cause.** Neither kind has memory to read.

**Fix.** Both are refused, like other arguments that cannot be copied.

**Test.** `test_so_is_a_tensor_without_memory` in `tests/torch/test_batch.py`.

**Cost.** A job that passes one of PyTorch's private zero tensors must make it in its function.
