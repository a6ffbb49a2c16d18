# Where the time goes at 4,096 ranks

## The question

One machine has no network, no shared storage to queue at, and room for about 128 ranks. With 4,096 PyTorch ranks on 512 separate hosts,
how far is each phase of an audited job from the hardware's limit, and do the ranks compute, send, write or wait meanwhile?
A smaller run, on 64 hosts, rehearses it and compares the code with dd73e34e, which connects every pair of ranks.

## The run

`bench/scale/ranks.py` ran 4,096 ranks as 512 hosts, each with its own agent, against a service of three nodes. The code was 8a31ebb1 with f1a01ed8's fix.
One chip flipped a bit in step 23 and was named in that step. The restart, with a spare host, went on from step 22 and ended on the unaudited job's weights.
The figures are from **one run**, and are in `bench/results/ranks.jsonl`.

- **We could not have 512 machines.** The pool gave 500 at most, and delays first packets above 256. So 128 virtual machines of 8 cores held four hosts each, and four ranks shared a core.
- **The model is tiny:** two matrices of 32 by 32, summed over gloo in four stages of eight ranks. So the table shows what coordination costs, and nothing of what the checks cost a large model. PyTorch was 2.13, for CPUs.
- **The network is slow,** since it goes through tunnels. An idle round trip took 2 ms, but one sum over eight ranks about 0.3 s. Machines' speeds differed threefold.
- The run's folder was on MooseFS, with four chunk servers. Samples and checkpoints came every 10 steps. Ranks were forked, so no time goes to imports. The restart accepted a doubtful checkpoint, so there is no `verify` or look back in it.

## The table

The unaudited job's 25 steps took 70 s, against a limit of 0.7 s. The audited job took 226 s to its stop in step 23, and 93 s more to step 25, against 1.1 s for both.

Times are in seconds. Half, 90% and last say when that many hosts had finished, counted from when half had ended the phase before. A phase that recurs is given by its median, or the slower of two.
The shares are percents of the time of the ranks' main threads, on the first 90% of the hosts. The last column has the seconds by which ranks of the last 10% differed.

| phase | times | limit | half | 90% | last | computing | sending | disk | waiting for sums | for a tally | for the audit's other messages | for the job's store | for a core | why the last were last |
|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|
| Launch, before the audit | 1 | not counted | 4.27 | 4.46 | 4.72 | 1.3 | 0 | 0.2 | 92 | 0 | 0 | 6.1 | 0.3 | +0.08 in sums, +0.03 queued for a core |
| Unaudited step | 25 | 0.02 | 2.36 | 2.48 | 2.57 | 0.2 | 0 | 0 | 100 | 0 | 0 | 0 | 0.07 | +0.16 in sums |
| Unaudited checkpoint | 2 | 0.06 | 4.32 | 4.37 | 4.47 | 0.3 | 0 | 12 | 88 | 0 | 0 | 0 | 0.03 | +0.14 on disk |
| Unaudited load | 1 | 0.03 | 0.46 | 0.50 | 0.60 | 1.6 | 0 | 7.0 | 90 | 0 | 0 | 0 | 1.0 | no difference |
| Start, with checkpoint 0 | 1 | 0.08 | 36.1 | 36.1 | 36.4 | 0.9 | 0.01 | 39 | 0 | 6.8 | 38 | 14 | 2.0 | +2.34 on disk, +0.51 queued for a core |
| First step | 1 | 0.04 | 37.3 | 37.4 | 38.3 | 0.7 | 0.01 | 6.5 | 69 | 9.1 | 13 | 0 | 1.4 | +0.72 queued for a core, +0.49 on disk |
| **Quiet step** | 16 | 0.02 | 3.60 | 3.71 | 4.05 | 0.8 | 0 | 0 | 87 | 11 | 0 | 0 | 1.5 | +0.14 queued for a core, +0.02 computing |
| Sampled step | 2 | 0.04 | 15.9 | 16.0 | 16.7 | 0.7 | 0.01 | 0 | 80 | 14 | 3.5 | 0 | 1.4 | +0.49 queued for a core, +0.07 computing |
| Step after a sample | 3 | 0.02 | 4.97 | 5.04 | 5.47 | 1.2 | 0.03 | 0.05 | 53 | 7.0 | 36 | 0 | 2.4 | +0.25 queued for a core, +0.03 computing |
| Checkpoint | 2 | 0.08 | 13.0 | 13.0 | 13.3 | 0.2 | 0.01 | 29 | 0 | 25 | 46 | 0 | 0.4 | +0.70 on disk, +0.08 queued for a core |
| Faulty step, inquest and rescue | 1 | 0.15 | 22.1 | 22.1 | 22.2 | 0.5 | 0.01 | 27 | 13 | 18 | 41 | 0 | 1.1 | +1.20 on disk, +0.25 queued for a core |
| Restart | 1 | 0.08 | 37.8 | 37.8 | 38.0 | 0.7 | 0.01 | 26 | 0 | 1.7 | 58 | 11 | 1.7 | +1.93 on disk, +0.73 queued for a core |
| Its first step | 1 | 0.04 | 41.4 | 41.5 | 42.0 | 0.7 | 0.01 | 5.7 | 66 | 10 | 16 | 0 | 1.3 | +0.88 queued for a core, +0.59 on disk |

| single requests | count | typical | slowest 1% | limit |
|---|---|---|---|---|
| A rank's tally in a quiet step, with its wait for the slowest rank | 65,536 | 0.33 | 0.65 | 0.005 |
| A rank's tally in a checkpoint | 40,960 | 0.24 | 3.2 | 0.005 |
| A report or claim, from its spool until it is settled or replaced | 3,322 | 1.8 | 4.7 | a round trip and a synced write |
| From a save's end until a client sees its certificate | 2 | 0.1 | too few to say | the same |
| From the flip until a client sees the verdict | 1 | 5.2 | too few to say | 0.15 |

Of the verdict's 5.2 s, 3.3 are the rest of the step, 0.6 the witnesses, and 1.2 the claims' way to the client. The job then needs 13 s more for its rescue checkpoint.

**The limit** counts what no design could avoid, one thing after another, at speeds measured just before each job. A pass over a batch is 20 ms or less, with the ranks that share its core.
A round up and down a tree of 512 hosts is three round trips, or 5 ms. A synced file on the shared storage is 24 to 36 ms. A step needs a pass and a round, and a sample two of each.
A start or a checkpoint needs two rounds and two writes, and a fault two passes, four rounds and three writes. The bytes are too few to count.
It assumes an idle network and storage. Even the unaudited step is 110 times over it, so the unaudited rows are the fairer mark.

**The shares** of computing and of waiting for a core are Linux's counts. A second thread looked at the main one about 20 times a second, and that divides the time that it was blocked.
Sending is the audit's own. Gloo sends from other threads, which ran for 2 to 3% of a step besides. The looks took 0.5%. The machines' cores were 66 to 81% idle in every phase.

**The tail is short:** under a second from 90% to the last. Every phase ends with all ranks waiting for each other, so a slow host shows as the others' wait.
In steps, the last hosts were on machines that queued for cores, and ran a fixed piece of Python up to 12% more slowly. In saves and starts they waited longer for the storage, and rank 0's host was the last of all in a save. No machine failed in this run.

## What stands in the way

Ranks compute for about 1% of the time, and wait for the rest. So the cure is in how they coordinate. In the order in which we would mend them:

| what | seconds | next |
|---|---|---|
| A quiet step waits for its tally, and then for one more sum that compares checksums | 0.38 and 0.35 in **every step**: 12% of a step of 6 s | Put the checksums in the tally, and read it a step later or let it ride with the job's sum |
| Known sums are tried one kind after another, in each sample and twice in a first step | 5.1; 10 to 12 | Start all kinds at once, and try only a few in a sample |
| A first step is run again three times, plans its sums, and takes 16 tallies | 9.7, 2.6 and 3.4 | A restart with the same layout can keep what it learned |
| A restart waits for rank 0's `replayaudit resume` | 10.8 | c442906a had the same 10 s, and 1.2 s once it asked for 64 files' sizes at once |
| Every rank makes the run's folders, reads its secret, and records the first batch | 3.5 to 4.0, 1.8 and 2.4 | One rank does it, and tells the others |
| Ranks meet in the job's store, and gather the roster | 5.0 and 3.0 | One rank meets for its host |
| A save holds training up: the step log, the slowest rank's file, and `.metadata` | 3.5, 3.6 and 3.8 of 13 | One rank writes the log for a block, and the rest goes to the background |

These are the mean rank's measured waits. The cures are guesses, but for the one that c442906a measured.
The audited quiet step took 2.7 to 5.1 s, and the unaudited one 2.0 to 2.7. The two waits and the checks explain 0.8 s of the medians' difference of 1.2 s. The job's own sums took the rest, and we do not know why.

## Again, with the release

The budget, the replay log, shared step logs and a faster `resume` came after that run. Do they hold at 4,096 ranks, and do the save and the restart lose the seconds that we expect?

One more run, of db66c6f6, had the same sizes on other machines. It too named the chip in its step, and ended on the unaudited weights. The job is too small and short for its log or its budget to come on.
**Its network was slower:** an unaudited step took 3.8 s, and not 2.4. So the two runs compare only roughly. The units are as above.

| phase | limit | half | 90% | last | half, in the first run | computing | sending | disk | waiting for sums | for a tally | for other messages, or the store | for a core |
|---|---|---|---|---|---|---|---|---|---|---|---|---|
| Unaudited step | 0.03 | 3.8 | 4.4 | 4.5 | 2.4 | 0.2 | 0 | 0 | 99.7 | 0 | 0 | 0.1 |
| Unaudited checkpoint | 0.06 | 5.3 | 5.4 | 5.5 | 4.3 | 0.2 | 0 | 11.2 | 88.5 | 0 | 0 | 0 |
| Start, with checkpoint 0 | 0.07 | 44.1 | 44.1 | 44.4 | 36.1 | 0.7 | 0 | 18 | 0 | 12 | 67.4 | 1.9 |
| First step | 0.07 | 58.5 | 58.7 | 60.2 | 37.3 | 0.6 | 0 | 3.4 | 69.6 | 12.2 | 13.1 | 1.1 |
| **Quiet step** | 0.03 | 4.9 | 5.0 | 5.3 | 3.6 | 0.6 | 0 | 0 | 81.2 | 17.1 | 0 | 1 |
| Sampled step | 0.07 | 20.2 | 20.4 | 21.2 | 15.9 | 0.6 | 0 | 0 | 75.6 | 18.6 | 4 | 1.2 |
| Checkpoint | 0.07 | 16.5 | 16.6 | 16.8 | 13.0 | 0.2 | 0 | 10.8 | 0 | 21.7 | 66.8 | 0.4 |
| Faulty step, inquest and rescue | 0.17 | 29.7 | 29.7 | 29.8 | 22.1 | 0.4 | 0 | 12.1 | 16.2 | 16.6 | 53.9 | 0.9 |
| Restart | 0.08 | 35.5 | 35.5 | 35.6 | 37.8 | 0.8 | 0 | 21 | 0 | 3.5 | 72.5 | 2.2 |
| Its first step | 0.06 | 54.7 | 54.9 | 55.6 | 41.4 | 0.6 | 0 | 2.4 | 70.5 | 11.3 | 13.8 | 1.4 |

A quiet step's tally took 0.62 s, and 1.4 s for the slowest 1%. A record was settled in 1.8 s, and 4.7 s. The verdict came 8.7 s after the flip.
The last hosts were mostly the four of one machine, which queued for cores and ran Python about a quarter more slowly.

`resume` fell from 10.8 s to 3.7, and a save's step log from 3.5 s to 2.4. Neither shows in its phase's total, since all other waits grew. A quiet step still waits 1.3 s for its tally and its checksums' sum.
In a save, ranks wait 7 s while `.metadata` is made and written. So the list above stands, with that first among the saves' causes.

## Before the tree

We ran this code and dd73e34e at once, each with 192 ranks on its own 24 machines of two cores. That is smaller than planned, since two jobs had to fit. dd73e34e's machines were slower, and it had not finished when we stopped it, so its times come from its files' dates.

| at 192 ranks | dd73e34e | now |
|---|---|---|
| An unaudited step on those machines | 0.85 | 0.38 |
| From checkpoint 0 to checkpoint 10 | 145, or 17 unaudited steps for each | 22, or 5.8 for each |
| A later step, on average, with any sample | about 10, in steps 11 to 17 | 1.4, in steps 11 to 20 with their checkpoint |

From 192 ranks to 4,096, an unaudited step grew 6.3 times, a quiet step 4.5 times, a start 4.9 times and a checkpoint 5.0 times.

## What went wrong

**The rehearsal lost every checkpoint.** At 256 ranks on 32 machines, all four were tainted, and the restart had nothing to resume from. Every rank opened `.metadata` to make it, while rank 0 set its size.
MooseFS gave some of them `EEXIST`, and other saves failed their read-back with no error at all. No test on one machine could show it. Now rank 0 makes the file first, and one rank in 64 writes it, as in c442906a. No checkpoint of this code was tainted afterwards. dd73e34e has the same bug.
One passing error on one rank also lost a save. It is now written again, unless the disk is full.

In two small runs the restart went back beyond the rescue checkpoint, once by 12 steps. In the one that we read, the flip fell in a sampled step, and was taken for an error that the checks had missed, though they catch it in other steps.

One machine of 70 vanished during the rehearsal, so bring spares.
Nothing larger than 4,096 ranks was tried.

## The brief's own run

[A later measurement](what-the-briefs-run-loses.md) has steps of 6 s, and hosts that die.
