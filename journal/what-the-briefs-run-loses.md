# What the brief's run loses at 4,096 ranks

**The audit added 17% before this work, and adds about 14% after it. The limit of 5% is missed.** A restart and a look back are much faster. A quiet step, which is two thirds of the cost, is not.

## The questions

One machine has room for about 128 ranks, and no network or shared storage to queue at. So these took a cluster:

1. What do 4,096 ranks lose with steps of 6 s, uneven ranks, the log, background saves, and hosts that die in a step and in a save?
2. After the changes, the same. And what does a quiet step cost a job that gets no early tally?
3. What do a restart and a replayer's step cost at 16,384 ranks?

## The method

`bench/scale/ranks.py --ranks 4096 --step-s 6 --checkpoint-every 7` ran as 512 hosts on 128 virtual machines of 8 cores, with MooseFS on four more, a service of three nodes, and PyTorch 2.13.
The model is tiny, and is summed in four stages of eight ranks. Each rank sleeps for 6 s in a pass, and 30 ms more on average, so that the slowest takes 6.27 s.

A plain run gives the right weights. The audited run loses a host and its agent in a step, and another in a save. Then a chip flips a bit and is named, a spare looks back, and the run ends.
**Before and after, it ended on the plain run's weights.** `bench/scale/cost.py` charges the phases to 200 steps with one restart, one save and two samples. All rows are in `bench/results/the-briefs-run.jsonl`.

Read the figures with these limits:

- **Each side ran once, on other machines.** The second network was slower: a plain sum took 0.94 s, and 0.43 s on the first. It also drifted by tenths of a second within minutes. The budget allowed no three runs by turns.
- **"After" is 3da3e80e, which had [the early tally](the-wait-in-a-quiet-step.md).** That was then taken out, so a quiet step is also given without it. One step after each save has since come to wait for its notes. The released code has not run at this size.
- The model's checks cost nothing here. [Their cost](the-hosts-python-again.md) comes on top.
- The network goes through tunnels that limit packets, and four ranks share a core. Real hardware would wait far less, and we do not know how much.

## The limits

| at 4,096 ranks | 11fc7396 | after | limit | |
|---|---|---|---|---|
| Added to a quiet step, s | 0.75 | 0.65 with the early tally. Without it 0.7, and 1.2 in a later run | 0.12 | **Missed** |
| Added to a restart, s | 23.4, 18.2, 18.5 | 11.4, 9.6, 12.0 | 5 | **Missed** |
| The same at 16,384 ranks | 88, at b58503d0 | 54 | 10 | **Missed** |
| Its first step, in quiet steps | 2.5, 3.5, 3.1 | 3.4, 2.9, 3.1 | 3 | **Missed** in two of three |
| The longest stall for a note, s | 3.0; 50 at 16,384 and b58503d0 | None was seen | none | **Missed:** one step for each save now waits |
| A replayer's time for a step, besides computing, s | 2.6; 16.5 at worst | 0.31; 1.3 at worst | 0.6 | Met, in the mean of 18 |
| The same at 16,384 ranks | 73, at b58503d0 | The look back failed | 2.4 | **Not shown** |
| 20,000 steps with 64 replayers, minutes | | [34 to 62, by arithmetic](logging-in-blocks.md) | 40 | **Not shown** |

| seconds added to 200 steps | 11fc7396 | after |
|---|---|---|
| Every step | 149 | 130 with the early tally; 135, or 240, without |
| Two samples | 27 | 23 |
| The restart | 20 | 11 |
| Its first three steps | 19 | 18 |
| The save, and the wait until it can be used | 19 | 15 |
| The plain run takes | 1,345 | 1,448 |
| **All that the audit adds** | **17.3%** | 13.6% with the early tally; **13.9%, or 21%, without** |

The two figures without it are from two later jobs on the same machines, against a plain run about 13 and 18 minutes earlier. We take the higher one for the network's drift, but did not measure that.
Each change's own gain is in its entry, by counts and by injected delays: [quiet steps](the-wait-in-a-quiet-step.md), [samples](what-a-sample-waits-for.md), [the log](logging-in-blocks.md), [restarts](a-restart-in-few-rounds.md), [notes](training-waits-for-no-file.md) and [saves](a-save-in-two-rounds.md). None was timed by itself on the cluster, but for the early tally.

## Where the time goes

Times are in seconds. Half, 90% and last say when that many hosts had finished. A phase that recurs in a start is given by its median. The shares are percents of the main threads' time on the first 90% of the hosts, [measured as before](where-the-time-goes.md).
The last column has what the last 10% spent more on.

**The limit** is at the loaded speeds. A pass is the slowest rank's 6.27 s. A round is the rest of a plain step: 0.43 s before, and 0.94 s after. A synced file on every rank is a plain save less one round: 0.93 and 0.99 s.
A step needs a pass and a round, and a sample two of each. A restart needs two rounds and a file, and a fault a pass, four rounds and three files.

### Before

| phase | limit | half | 90% | last | the model | computing | sending | disk | waiting for sums | for the audit's rounds, threads and store | for a core | why the last were last |
|---|---|---|---|---|---|---|---|---|---|---|---|---|
| Plain step | 6.7 | 6.7 | 6.7 | 6.9 | 90 | 0 | 0 | 0 | 9 | 0 | 0 | +0.09 for sums |
| Plain save | 1.4 | 1.4 | 1.4 | 1.4 | 0 | 0 | 0 | 43 | 57 | 0 | 0 | +0.08 on disk |
| Quiet step | 6.7 | 7.5 | 7.5 | 7.7 | 80 | 0 | 0 | 0 | 12 | 7 | 1 | +0.05 for a core |
| Sampled step | 13.4 | 21.5 | 21.5 | 21.7 | 56 | 0 | 0 | 0 | 18 | 24 | 1 | +0.27 for a core |
| Step after it | 6.7 | 9.9 | 9.9 | 10.1 | 61 | 0 | 0 | 0 | 20 | 17 | 1 | +0.14 for a core |
| Save, as training sees it | 0.4 | 1.0 | 1.0 | 1.2 | 0 | 2 | 0 | 0 | 0 | 92 | 5 | +0.06 for a core |
| Restart after a death in a step | 1.8 | 23.5 | 23.5 | 23.5 | 0 | 1 | 0 | 24 | 0 | 73 | 2 | +0.21 for a core |
| Restart after one in a save | 1.8 | 18.2 | 18.2 | 18.3 | 0 | 1 | 0 | 26 | 0 | 70 | 3 | +0.32 on disk |
| Restart after the naming | 1.8 | 18.6 | 18.6 | 18.6 | 0 | 1 | 0 | 31 | 0 | 65 | 3 | +0.27 on disk |
| A first step | 13.4 | 22.8 | 22.8 | 23.0 | 53 | 1 | 0 | 0 | 19 | 25 | 2 | +0.31 for a core |
| A second step | 6.7 | 9.9 | 9.9 | 10.0 | 61 | 1 | 0 | 0 | 8 | 29 | 1 | +0.11 for a core |
| Faulty step, inquest and rescue | 10.8 | 17.5 | 17.5 | 17.6 | 34 | 0 | 0 | 13 | 5 | 47 | 1 | +0.16 on disk |

### After

| phase | limit | half | 90% | last | the model | computing | sending | disk | waiting for sums | for the audit's rounds, threads and store | for a core | why the last were last |
|---|---|---|---|---|---|---|---|---|---|---|---|---|
| Plain step | 7.2 | 7.2 | 7.5 | 7.6 | 84 | 0 | 0 | 0 | 16 | 0 | 0 | +0.24 for sums |
| Plain save | 1.9 | 2.1 | 2.1 | 2.2 | 0 | 0 | 0 | 33 | 67 | 0 | 0 | +0.07 on disk |
| Quiet step | 7.2 | 7.8 | 7.9 | 8.4 | 79 | 0 | 0 | 0 | 17 | 2 | 1 | +0.10 for a core |
| Sampled step | 14.4 | 18.4 | 18.5 | 19.1 | 65 | 0 | 0 | 0 | 18 | 15 | 1 | +0.34 for a core |
| Step after it | 7.2 | 8.0 | 8.1 | 8.4 | 75 | 0 | 0 | 0 | 17 | 7 | 1 | +0.13 for a core |
| Save, as training sees it | 0.9 | 1.5 | 1.6 | 1.8 | 0 | 3 | 0 | 0 | 0 | 90 | 7 | +0.20 for a core |
| Restart after a death in a step | 2.9 | 11.4 | 11.5 | 11.6 | 0 | 2 | 0 | 17 | 0 | 76 | 5 | +0.38 for a core |
| Restart after one in a save | 2.9 | 9.6 | 9.7 | 10.0 | 0 | 2 | 0 | 15 | 0 | 77 | 5 | +0.45 on disk |
| Restart after the naming | 2.9 | 12.1 | 12.1 | 12.3 | 0 | 2 | 0 | 16 | 0 | 78 | 4 | +0.54 for a core |
| A first step | 14.4 | 24.7 | 24.9 | 25.5 | 49 | 1 | 0 | 0 | 28 | 20 | 2 | +0.67 for a core |
| A second step | 7.2 | 9.7 | 9.8 | 9.9 | 62 | 1 | 0 | 0 | 12 | 24 | 1 | +0.18 for a core |
| Faulty step, inquest and rescue | 13.0 | 16.6 | 16.6 | 16.7 | 36 | 0 | 0 | 11 | 11 | 40 | 1 | +0.36 on disk |

| single requests | before: typical, slowest 1% | after |
|---|---|---|
| A record, from its spool until it is settled | 1.7, 5.1 | 2.0, 7.2 |
| From a save until a client sees its certificate (two each) | 14.7, 18.1 | 14.4, 14.4 |
| From the flip until a client sees the verdict (one each) | 7.5 | 8.0 |

The tail is short, since every phase ends with all ranks waiting for each other. The last hosts were those that queued for cores.

## What stands in the way

| what | points | the measurement |
|---|---|---|
| A quiet step's tally, and its checksums' sum | 9 | Before, a rank waited 0.24 to 0.49 s in the tally, and 0.3 to 0.4 s longer in sums. With the early tally it waited for no round, and its sums still took 0.65 s longer than the plain run's. We guess that the audit's packets delay the job's |
| The second pass of three samples | 1.3 | It is 6 s each. Only a rarer sample would be cheaper |
| The rounds and sums of those steps | 1.5 | A first step has 12 rounds and 34 collectives, where it had 26 and 46. But each took about twice as long on the second network |
| A save cannot be used for 14 s | 1 | Every rank makes, syncs and reads back a file, five rounds follow, and a report takes 2 s to settle |
| A restart's 12 rounds | 0.8 | They take about 6 s, the job's store 1.2 to 1.4 s, and the load 0.9 to 2.2 s. The 9.8 s that `resume` once took did not come again |

So even a free quiet step would leave 4.6%.

## 16,384 ranks

This is one run of two starts, with sixteen ranks on a core, no sleeps and no early tally. It had no plain run, and did not train to the end. It showed three things:

- **A save took 50 s to get its certificate.** A host died before that, so the restart went back to step 0. A save five steps after another stood 12.5 s waiting for it.
- The restart took 54 s. About 27 were rounds, 5.5 the store, 12 the storage and 5 the wait for a core.
- **The look back failed, and we do not know why.** The chip was named in its step, but one block's log lacked step 11, just after a save. The doubt stayed, so the answer was safe.
  The ranks' own logs went with the machines. The storage may have failed a write, or the log's room may have run out: by a rough count it held about as many steps as the run had logged.

We tried that on 16 ranks, with little room and syncs of up to 1.5 s. Changes of file lost no step. But in one of two runs a kill lost the last steps before a certified checkpoint, since no save waits for the log.

## Wrong guesses

- We expected the early tally to remove most of a quiet step's cost, as it did on one machine with injected delays. Those delays had no limit on packets.
- We expected a first step with half the rounds to be seconds faster. We could not see that across two networks.
- The benchmark's ranks first posed as processors. A named processor puts every rank of its host in doubt, so the look back did eight times the work. They now pose as accelerators.

The clusters took about 965 core-hours.
