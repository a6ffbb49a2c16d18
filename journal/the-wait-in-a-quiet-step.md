# The wait in a quiet step

**The problem.** At 4,096 ranks the audit may add 0.12 s to a quiet step. [It added 1.2 s](the-whole-story-at-scale.md): a rank waited 0.8 s in its tally, and made 8 collectives where the job makes 4.

**The outcome: the limit is missed.** A quiet step still waits for one tally. We built a tally for which no rank waits, and it removed about nine tenths of the cost. But it stops healthy jobs, so we took it out again.

## What the tally costs

`bench/quiet_step.py` has 16 ranks that sleep for their work. They leave each of two stages of a sum 100 ms late on average, and the tree's messages take 20 ms. **Those delays are our choice,** made to resemble the cluster's.
Each figure is the mean of 20 steps, against an unaudited run with the same sleeps, which took 1.1 s a step and reached the same weights. The order turns with each round. The two versions ran side by side, on a busy machine.

| added to a step, in ms | with the tree's delays | without them |
|---|---|---|
| The tally after the gradient, as shipped | 287, 274, 293 | 202, 212, 198 |
| The early tally of 229a88b4 | 26, 30, 48 | 33, 40, 34 |

So about 35 ms are the checks, 80 the tree's hops, and 165 the barrier itself: unaudited, a rank that leaves the sum early can make up for being slow in the next step. A faster tree cannot reach the limit.

## The options

Whether a step's last sum was right is known only after it, and only to some ranks. The news takes a round. So **either ranks wait for that round, or a wrong sum is applied.** All that is open is what they do meanwhile, and how that is undone.

| the tally is read | hides | |
|---|---|---|
| As the gradient ends | nothing | Kept |
| After the update, as [`late_tally`](reading-the-tally-late.md) did | On a GPU, the host's wait for its device. It was posted only then too, so it hid no wait for other ranks. Posted earlier it would hide 0.18 s at most, by `estimate` | Deleted. It served no framework, and [could hang a job](bugs/the-late-tally-hangs-a-job.md). A job that had turned it on loses a predicted 2 points on GPUs |
| A whole step late, with a copy of the state | all | Not built. Every outlier's sample would run after the script has moved on, and no framework could write a rescue |
| **In two parts** | all | Built as 229a88b4, and taken out by a11bc1aa |

### In two parts

At the first collective after its last gradient, a rank gave a thread one sign for all that it had seen so far: products, recomputation, state at rest, outliers, and the update before. That tally travelled beside the sums.
If any rank had given a sign, the usual tally followed. Otherwise the update ran, and the rest joined that update's own checks, which come before any save. We tried three events in step 8 of a DDP job on three hosts:

| event | as shipped | in two parts |
|---|---|---|
| A wrong product | Named. 7 steps are applied | The same |
| A wrong sum | The group's hosts are suspects. 7 steps are applied, and the restart begins at the rescue of step 7 | The same suspects. 8 steps are applied, and the restart goes back to the last checkpoint |
| Unusual rounding in a large group, with no fault | One rerun, and the job ends as usual | **The job stops, and every host is a suspect** |

## What stands in the way

**A large group's checksums can be [unclear](sums-without-twins.md) in a healthy job,** as for the rows of rare tokens. That shows only after the sum, and only a rerun on the old weights tells it from an error. We found no good way round that:

| way | its price |
|---|---|
| Wait as before if a group has over 8 ranks | Our benchmark sums in stages of 8, and would meet its limit. A real job of 4,096 has large groups, and would gain nothing |
| Let an unclear block pass | At 4,096 ranks the limit for an error is then 512 times as high |
| Give the last sums twins | It doubles the bytes that nothing hides. Under FSDP2 those are the embeddings' |
| Keep the old weights, and rerun a step late | The script has moved on by then, and a framework may be saving. That is the most promising way, and needs a review of its own |
| End as after a crash, and have the restart wait in that step | A healthy job loses its steps since the last checkpoint, once for each kind of sum |

There are three smaller things. A step's frame in the replay log needs the tally's sum of all that was sent, so the trial waited whenever the log was on.
A product that follows the early tally, as in a step with one more micro-batch, could get no rerun. And the promise that a wrong sum is never applied would become that it is never saved.

We do not know what this wait costs on real hardware. The tree is [predicted](one-tree-for-all-ranks.md) to take 5 ms there, and nobody has measured how unevenly 4,096 GPUs leave a sum.

## The checksums' collectives

They already run beside the job's last sum. But they add packets, which the cluster's tunnels limit. Over gloo, eight ranks sent 865 to 870 TCP segments for one of the benchmark's sums, and 218 to 221 for its checksums (three times 20 sums, by the kernel's count).
A quarter of the unaudited step's 1.5 s is about the 0.4 s that the tally does not explain. That is a guess at the cause, and no measurement of it.

That share comes from sums of 8 kB. A real gradient's checksums are 0.4% of its bytes. Tables as small as the benchmark's could ride in the tally, but no real model has them, so we left it.

## Rounds that are gone

| change | rounds before | after |
|---|---|---|
| Lightning's SIGTERM, and Slurm's warning, are a field of the gradient's tally | 2 in a quiet step; 3 under Slurm | 1 |
| So is the refusal of weights that a script has replaced | 1 in a start's first step | 0 |

A signal that comes during an update now takes effect a step later. Ranks still ask each other after a validation.

## Who still waits more than once

- A GPU with over 256 MiB of state, a job that repairs, and the step before a sample give the update a tally of its own.
- A job with 16-bit sums makes its known sums, and adds up its buckets, between the gradient and the tally.
- `Trainer` with `enable_jit_checkpoint` takes a round in each step. So does a framework while it writes a save in the background.
