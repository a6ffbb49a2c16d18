# On NCCL, a tally waited behind a posted receive

**How it showed.** Only on our stand-in for NCCL, once that ran a group's calls in turn. PyTorch's own warning says that it does so for a group that was given its `device_id`.
One rank posted a receive on the default group a step before its peer sent. The audit's sum of buckets stood behind that receive, and the peer waited in that sum.

**Found by** an independent review of the GPU code, by reading.

**Cause.** That sum was the one collective that the audit put on a group for which the job may have none.

**Fix.** Unless the default group is gloo's, the buckets go up the tally's own tree. A further NCCL group would have cost memory, and changed the numbers of the groups that a script makes later.

**What is left.** The known sums must use the groups on which the job itself sums. So a receive that stays posted on such a group still hangs the job.

**Test.** `tests/torch/test_posted_receives.py`. It has not run on GPUs.

**Cost.** With several GPUs, each tally waits once more for the device, and sends 64 KiB up the tree and down. Not measured. Jobs on gloo alone, or with one rank, are unchanged.
