# A conjugate buffer tainted every checkpoint

**Found by** an independent review of checkpoints. The job stopped with all its hosts as suspects.

**Cause.** PyTorch only flags such a tensor, so its copy has other bytes, and seemed to be miscopied.

**Fix.** The flag is resolved before the small state is fingerprinted, as is that of a negation. It costs a copy of such buffers.

**Test.** `test_buffers_that_are_only_flagged_as_conjugate_or_negated_are_saved`.
