# A smaller step log, in fewer files

**The problem.** Each rank logged every value of its claim, in a file of its own for each checkpoint. By calculation a 70B job's claim has about 2,500 values, or 27 kB a step. That is 63 TB for 40 days on 4,096 ranks, and none of it may be deleted before a proof.
At 4,096 ranks on MooseFS, writing those files cost the mean rank 1.8 s of a 13 s save, and 1.7 s more in waiting for the slowest.

| change | gain by itself | |
|---|---|---|
| A summary of the claim: its length, its digest, its gradients' digest, and a hash wherever computing, sending and receiving alternate | 28 characters a step, and 5 more for each such place. With the entry's other fields, by calculation 0.5 TB for that run | Taken |
| One file for 64 ranks, with a line for each | 64 files a save in place of 4,096 | Taken, for jobs of over 64 ranks |
| The same for small jobs | Three files or one make no difference | No. A proof survives a lost log only if a peer's is left |
| Of old logs, keep only two sums over all ranks for each value, as RAID 6 does | By calculation 1 MB a day | Not taken. It was built for an earlier form of the log. It names no suspect where several ranks differ, and a lost log's stand-in would need it too |

The summary answers all that a verifier asked of the values, with one change. If two claims differ in length, their gradients must now be the same set. Before, the verifier's only had to be among the logged values.
That sign only chooses a suspect once the states differ. A hash of 32 bits places one difference in 2^32 too late.

A run that 0.4.0.dev7 had trained was proved with this code, and one with a fault was refuted at the right step. An older release refuses the new logs.
