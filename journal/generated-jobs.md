# Generating jobs, to find what `verify` gets wrong

**The problem.** Reviews kept finding stock options with which `verify` withdrew a healthy run. Hand-picked configurations had missed them.

**The choice.** `tests/generated` draws each job as the best of 40 candidates, by the pairs of options that no earlier job had. 100 jobs cover 2,159 of 2,292 pairs, some of which no job can have. Ranks are forked, and the real `verify` command asks for each try.

**What it found.** [Persistent workers](bugs/persistent-workers-shift-the-generator.md), [checkpoints that stayed withdrawn](bugs/a-proof-gives-back-only-its-target.md), [a fault that was misplaced](bugs/a-fault-after-an-inexact-restart-is-misplaced.md), and [DeepSpeed's first batch](bugs/a-deepspeed-restart-draws-another-first-batch.md), which is open.

**100 jobs with the new seed 17419740.**

| outcome | jobs |
|---|---|
| proved, with the fault withdrawn from the right step | 99 |
| refused | 0 |
| a healthy checkpoint stayed withdrawn | 1 |
| of the 99: a first try withdrew, and a later one gave back | 9 |
| of the 99: a restart needed `REPLAYAUDIT_CHECK_DATA=0` | 6 |
| of the 99: the faulty run had healthy suspects too, from a try with an inexact start | 5 |

In the one, job 74, a first try had withdrawn the checkpoint of the run's restart, so no retry began there. With that mended it is proved. The other 99 were not run again. The checker now fails the five with [healthy suspects](bugs/a-first-try-leaves-healthy-suspects.md).

**Two more runs of 100 jobs,** each with a new seed. The first was of 0.4.0.dev4. The second had the fixes for ZeRO 3 and DeepSpeed's first batch, and came before those for [scores](bugs/a-metric-that-does-not-repeat-withdraws.md), [a layer that is set](bugs/a-script-that-sets-a-layer-gets-only-one-proof.md) and a setting that changes at a restart.

| outcome | seed 445164108 | seed 720737511 |
|---|---|---|
| proved, with the fault withdrawn from the right step | 98 | 100 |
| refused | 0 | 0 |
| a healthy checkpoint stayed withdrawn | 0 | 0 |
| healthy suspects | 1, [under ZeRO 3](bugs/a-fault-under-zero-3-has-healthy-suspects.md) | 0 |
| wrongly `clean` | 0 | 0 |
| stopped by a wrong check, before any proof | 1 | 0 |
| of the proved: a first try withdrew, and a later one gave back | 7 | 4 |
| of the proved: a restart needed `REPLAYAUDIT_CHECK_DATA=0` | 6 | 1 |
| of the proved: a `Trainer`'s restart had other bits, as without the audit | 2 | 2 |

The wrong check demanded an unaudited restart's weights of three ranks, though only the audit keeps DDP's order of sums. It now compares their random states. The second run's checker was also stricter: it counts pruned saves, sees [the tries that give checkpoints back](bugs/giving-back-begins-at-a-failed-start.md), and lets DeepSpeed's evaluation draw.

A third run, with seed 730351 at 4c223188, proved all 100 as well. None was refused or left withdrawn, had a healthy suspect, or was wrongly `clean`. In 8 a first try withdrew and a later one gave back, 3 restarts needed `REPLAYAUDIT_CHECK_DATA=0`, and 2 had other bits, as without the audit.

A fourth, with seed 270109 at 981278a3, had the same result for all 100. In 2 a first try withdrew and a later one gave back, 3 restarts needed `REPLAYAUDIT_CHECK_DATA=0`, and 1 had other bits, as without the audit.

A fifth, with seed 446278912 at 9e0bf51e and under a load of 30 to 100, proved 97. The other 3 were loops that [the test killed in the middle of a background save](bugs/a-kill-between-two-reports-fails-a-test.md). In 4 a first try withdrew and a later one gave back, 2 restarts needed `REPLAYAUDIT_CHECK_DATA=0`, and 3 had other bits, as without the audit.
