# A lone DDP replica failed its first sample

**How it showed.** A healthy job of one rank under DDP silently failed the sample in the first step of each start, so its checkpoints named no passed sample. It came with [comparing a lone replica's two runs](small-error-in-a-sum-is-never-seen.md), and an independent review found it.

**Cause.** DDP's sum in a group of one was claimed as a message. Its buckets have another order in the second run, and after a restart only the first run broadcasts that order.

**Fix.** A sum or a broadcast in a group of one is not claimed. The gradients still are.

**Test.** `test_a_lone_replica_under_ddp_passes_its_first_sample` in tests/torch/test_differences.py.

**Cost.** None.
