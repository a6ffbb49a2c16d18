# The whole story at 4,096 ranks and beyond

## The questions

[Two earlier runs](where-the-time-goes.md) of 4,096 ranks had no replay log, and their restarts accepted a doubtful checkpoint. One machine has no shared storage to queue at, so these need a cluster:

1. At 512 ranks on 16 machines: does a look back work at all on real shared storage, and what does a replayer pay to read every rank's log there?
2. At 4,096 ranks: does the whole story hold with the log on? Does the audit add at most 5 s to a restart, and does its first step cost at most three steps?
3. How far does it go toward 16,384 ranks, and what stops it?

## 512 ranks, before any change

It works: the chip was named in its step, a spare cleared its 22 steps, and the restart accepted no doubt and ended on the unaudited weights. This is one run, of 5343fdd9, on 16 machines of 8 cores and MooseFS (`ranks-512-before.jsonl`).
The job is now DDP, since a log needs that. Its hook sums in stages of eight ranks. The audit refuses hooks that it does not know, so the benchmark adds this one to the list.
The limits are as in the earlier runs. Counts are those of the median rank.

| phase | seconds | limit | collectives | rounds of the tree | store calls | file operations | the longest waits |
|---|---|---|---|---|---|---|---|
| Unaudited step | 0.63 | 0.02 | 3 | | | | |
| Quiet step | 0.95 | 0.02 | 6 | 1 | 0 | 1 | 0.11 for the checksums' sum, 0.08 for the tally |
| Sampled step | 4.3 | 0.05 | 27 | 12 | 0 | 3 | 1.7 for known sums |
| Restart | 30.6 | 0.06 | 0 | 46 | 14 | 90 | About 12 behind ranks that make folders and read the same small files; 3.4 for two of rank 0's commands |
| Its first step | 23.3 | 0.05 | 59 | 36 | 0 | 15 | 9.7 for known sums and plans, 3 for notes of the batch |
| Look back, 22 steps | 209 | | | | | | It opens each rank's log in turn for each step, at 13 ms each |

No count of the median rank's grew from 12 ranks to 512, but for the collectives, which follow the job's stages. A replayer's reads grow with the job, and would take half an hour at 4,096 ranks.
