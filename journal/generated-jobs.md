# Generating jobs, to find what `verify` gets wrong

**The problem.** Reviews kept finding stock options with which `verify` withdrew a healthy run. Hand-picked configurations had missed them.

**The choice.** `tests/generated` draws each job as the best of 40 candidates, by the pairs of options that no earlier job had. 100 jobs cover 2,159 of 2,292 pairs, some of which no job can have. Ranks are forked, and the real `verify` command asks for each try.

**What it found.** [Persistent workers](bug-persistent-workers-shift-the-generator.md), [checkpoints that stayed withdrawn](bug-a-proof-gives-back-only-its-target.md), [a fault that was misplaced](bug-a-fault-after-an-inexact-restart-is-misplaced.md), and [DeepSpeed's first batch](bug-a-deepspeed-restart-draws-another-first-batch.md), which is open.

**100 jobs with the new seed 17419740.**

| outcome | jobs |
|---|---|
| proved, with the fault withdrawn from the right step | 99 |
| refused | 0 |
| a healthy checkpoint stayed withdrawn | 1 |
| of the 99: a first try withdrew, and a later one gave back | 9 |
| of the 99: a restart needed `REPLAYAUDIT_CHECK_DATA=0` | 6 |
| of the 99: the faulty run had healthy suspects too, from a try with an inexact start | 5 |

In the one, job 74, a first try had withdrawn the checkpoint of the run's restart, so no retry began there. With that mended it is proved. The other 99 were not run again. The checker now fails the five with [healthy suspects](bug-a-first-try-leaves-healthy-suspects.md).
