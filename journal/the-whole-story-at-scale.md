# The whole story at 4,096 ranks and beyond

## The questions

[Two earlier runs](where-the-time-goes.md) of 4,096 ranks had no replay log, and their restarts accepted a doubtful checkpoint. One machine has no shared storage to queue at, so these need a cluster:

1. At 512 ranks on 16 machines: does a look back work at all on real shared storage, and what does a replayer pay to read every rank's log there?
2. At 4,096 ranks: does the whole story hold with the log on? Does the audit add at most 5 s to a restart, and does its first step cost at most three steps?
3. How far does it go toward 16,384 ranks, and what stops it?
