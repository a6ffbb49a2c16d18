# A proof dies while its checkpoint is copied

**Found by** an independent review of large layouts.

**How it showed.** The verifiers of a framework's checkpoint died with a `TimeoutError` if the copy took longer than ranks wait for each other. A 70B checkpoint has about 1 TB, and they wait 900 s.

**Cause.** Rank 0 copied, and the others waited in one call.

**Fix.** A thread copies, and all ranks meet every three seconds while the copy grows. One that stands still for 900 s is refused with that reason.

**Tests.** tests/torch/test_copy_to_prove.py.

**Cost.** None. One rank still copies everything; dealing the files out would be faster.
