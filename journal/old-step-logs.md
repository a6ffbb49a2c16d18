# Of an old step log, only sums over all ranks are kept

## The problem

Step logs and batch notes grew with ranks times steps. By calculation, 40 days on 4,096 ranks (576,000 steps, 5,760 checkpoints) left 80 GB of logs under FSDP2, or 13 TB under tensor parallelism, and 740,000 files.
They could not simply be deleted. A run that nobody has verified is proved from step 0, and logs cannot be made again.

## The options

| option | why not |
|---|---|
| Delete the logs before the newest proved copy | It bounds nothing in a run that is not verified, and the copy may be lost |
| Keep only each checkpoint's state | A dissent would name neither its step nor a suspect, and the verifier needs each step's choice of kernels |
| One sum over the ranks for each step | It finds the step, but has no suspect |
| Add a digest over many steps for each rank | One step after an error, every rank differs |
| **Two sums for each value, the second weighted by rank** | |

If one rank differs, the ratio of the two sums' changes is its rank. RAID 6 finds a bad disk in the same way. A step has four values (batch, length, claim and state), so it takes 64 bytes for the whole job.

## How it works

- The sums are added up as the log is written, so pruning reads no large file, and no rank but 0 takes part in it. It costs a checkpoint two more rounds.
- A check word is added up with them. It covers the lineage too, so a host that damages a summary only keeps that log from being pruned.
- Each rank's chip, set-up, plans and choice of kernels go to `trails/ranks` when any of them changes, which is once or twice in a launch. Each rank reads its own back.
- The newest 8 logs stay whole. Once there are 8 older ones, their summaries go into one pack, which is read back before they are deleted. Nothing is appended or rewritten, so it suits an object store.
- The pack keeps the batch notes of the first 64 ranks. A wrong position in the data shows on those too.
- Restarts read the logs' names to learn how far the run has been. So a log that is further on than the job stays, and a tainted job prunes only tainted logs.

We also ran the restarts' tests with only one whole log kept. That found a hole: if the saves of all whole logs had failed, a restart saw no earlier work, and began at step 0. It now looks in the packs too.

## What it costs

Where several ranks differ in an old step, all are suspects. That is usual under tensor parallelism. The state then decides alone, since the sums cannot tell a repaired step from another.
That proves nothing wrong: every step's state, and every checkpoint's small state, is still compared on all ranks. A whole log would also have dissented on such an error if it changed no state.

## What is left

By calculation, for the same run:

| | size | files |
|---|---|---|
| At most 15 whole logs, with their batch notes | 0.25 GB; 34 GB under tensor parallelism | 1,950 |
| Packs | 45 MB | 720 |
| Each launch's ranks | a few MB | 64 or 128 |

So what grows with the run is 1 MB a day, at any number of ranks. The logs of earlier releases have no summary, and stay.
