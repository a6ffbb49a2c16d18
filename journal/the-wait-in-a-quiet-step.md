# The wait in a quiet step

**The problem.** At 4,096 ranks the audit may add 0.12 s to a quiet step. [It added 1.2 s](the-whole-story-at-scale.md): a rank waited 0.8 s in its tally, and made 8 collectives where the job makes 4.

**The outcome.** From 16 ranks on, no rank waits for a quiet step's tally. The price is that a wrong sum is applied before it is found, though it is never saved.
**A 70B job does not get this gain,** since it needs room for a copy of the terms of its large sums. Nor has it run on a GPU.

## What the tally costs

`bench/quiet_step.py` has 16 ranks that sleep for their work. They leave each of two stages of a sum 100 ms late on average, and the tree's messages take 20 ms. **Those delays are our choice,** made to resemble the cluster's.
Each figure is the mean of 20 steps, against an unaudited run with the same sleeps, which took 1.1 s a step and reached the same weights. The order turns with each round. The first two versions ran side by side, and the third later, on a busy machine.

| added to a step, in ms | with the tree's delays | without them |
|---|---|---|
| The tally after the gradient | 287, 274, 293 | 202, 212, 198 |
| A first early tally, 229a88b4 | 26, 30, 48 | 33, 40, 34 |
| **The early tally, as shipped** | 119, 21, 20 | 43, 41, 38 |

So about 35 ms are the checks, 80 the tree's hops, and 165 the barrier itself: unaudited, a rank that leaves the sum early can make up for being slow in the next step. A faster tree cannot reach the limit.
The machine's load was over 70 during the round of 119 ms, which is our guess at its cause.

## The options

Whether a step's last sum was right is known only after it, and only to some ranks. The news takes a round. So **either ranks wait for that round, or a wrong sum is applied.** All that is open is what they do meanwhile, and how that is undone.

| the tally is read | hides | |
|---|---|---|
| As the gradient ends | nothing | Kept for small jobs, and for any step that is not quiet |
| After the update, as [`late_tally`](reading-the-tally-late.md) did | On a GPU, the host's wait for its device. It was posted only then too, so it hid no wait for other ranks. Posted earlier it would hide 0.18 s at most, by `estimate` | Deleted. It served no framework, and [could hang a job](bugs/the-late-tally-hangs-a-job.md). A job that had turned it on loses a predicted 2 points on GPUs |
| A whole step late, with a copy of the state | all | Not built. Every outlier's sample would run after the script has moved on, and no framework could write a rescue |
| **In two parts** | all | Chosen, at the second try |

### The first try

At the first collective after its last gradient, a rank gives a thread one sign for all that it has seen so far: products, recomputation, state at rest, outliers, and the update before. That tally travels beside the sums.
If any rank has given a sign, the usual tally follows. Otherwise the update runs, and the rest joins that update's own checks, which come before any save. We tried three events in step 8 of a DDP job on three hosts:

| event | with the tally first | the first try |
|---|---|---|
| A wrong product | Named. 7 steps are applied | The same |
| A wrong sum | The group's hosts are suspects. 7 steps are applied, and the restart begins at the rescue of step 7 | The same suspects. 8 steps are applied, and the restart goes back to the last checkpoint |
| Unusual rounding in a large group, with no fault | One rerun, and the job ends as usual | **The job stops, and every host is a suspect** |

So a11bc1aa took it out again. A large group's checksums can be [unclear](sums-without-twins.md) in a healthy job, as for the rows of rare tokens, and that shows only after the sum.

| way | |
|---|---|
| Wait as before if a group has over 8 ranks | Our benchmark sums in stages of 8, and would meet its limit. Hardly a real job would gain |
| Let an unclear block pass | At 4,096 ranks the limit for an error is then 512 times as high |
| Give the last sums twins | It doubles the bytes that nothing hides |
| Keep the old weights, and rerun a step late | The script has moved on by then, and a framework may be saving |
| End as after a crash, and have the restart wait in that step | A healthy job loses its steps since the last checkpoint |
| **Keep the terms, and make only that sum again** | Chosen. We had wrongly taken it that the script must run again |

### As shipped

| question | answer |
|---|---|
| When is it tried? | If the last usual tally was all 0, the update before rides, `on_error` is `stop`, and the job has no suspect. All ranks know those alike |
| What if ranks differ? | What only one rank knows goes into its sign: that its last step did work after that point, had single messages, or had no room for its terms. A rank that never comes to that point, or fails, gives a sign too. A sign for nothing pauses it for 100 steps |
| An unclear sum | Its group sums the kept terms again, with a twin and the known sums. That kind then keeps its twins. If a term is lacking, see the outlier |
| A product or a change at rest after the post | Witnesses replay a call that failed its checksum, so a CPU is still named. Anything else makes a suspect, as there is no rerun. There is no rescue |
| An outlier after the post | Only a rerun could tell. So the job stops unsaved and accuses nobody, and its restart has no early tally. After anything late that it survives, the job waits for its tallies until it is restarted |
| The rest of the fields, and the log's total | The same thread sums them at once, in a second round. So any rank can learn alone whether the step was wrong |
| A script that raises on a wrong sum | That rank reports a case alone, with all chips as suspects |
| Exported weights | Their note waits for that second round. They are tainted if it fails, is unclear, or never ends |
| Why 16 ranks? | A smaller job would lose its rescue after a wrong sum, and the stand-in spent [1% in tallies on 4 machines](one-tree-for-all-ranks.md), and 2 to 3% on 16 |

An independent review on 16 ranks found three bugs: [a late buffer](bugs/a-late-buffer-stops-a-healthy-job.md), [a crash](bugs/a-wrong-sum-that-crashes-one-rank-is-not-recorded.md) and [an export](bugs/an-export-of-a-wrong-sum-outlasts-a-kill.md). Two had one cause: the second round then carried only the log's total. It then found [three more](bugs/work-after-the-early-tally-is-misjudged.md), in steps that do more work than the one before.
After the first three fixes the benchmark gave 12, 18 and 19 ms, and 8, 22 and 25 without delays, on a quieter machine. All other figures are from before the fixes.

With it forced on from 2 ranks, 267 earlier tests of the step, of leaving, of sums and of healthy jobs passed, but for 15. Eleven of those assert that a wrong sum is not applied, and four count tallies or the order of collectives. At their own sizes they hold unchanged.
Of 461 more, on Lightning, TorchTitan, Megatron, Llamas, exports and replayers, one failed, for the same reason as those eleven. Not all of them have a step that is early.
`bench/scale/ranks.py` ran its whole story on 32 ranks, with no round on a quiet step's main thread.

On `estimate`'s pretended GPU a step waits twice for its device, and not once. For a small Llama the predicted cost went from 56.9 to 57.1%, or to 59.3% with copies of the terms, in one run each.

## What stands in the way for a 70B job

It keeps the terms of all sums over more than 8 ranks, from the sum until the end of the next gradient. So two steps' must fit in `max_spare_bytes`: by default a gradient of 50 million float32 values.

A rank of the 70B job sends 282 GB in a step. The earlier sums could be judged in the early tally, with one more all-reduce of checksums, which we did not build.
It would still hold its last sum, the embedding's and the output layer's: 8.4 GB for about 6 s, and twice that for a moment. That is 6 to 12% of an H200, where the audit may take 3%. So that job waits as before.

We do not know what its wait costs on real hardware. The tree is [predicted](one-tree-for-all-ranks.md) to take 5 ms there, and nobody has measured how unevenly 4,096 GPUs leave a sum.

## The checksums' collectives

They ran beside the job's last sum. But they add packets, which the cluster's tunnels limit. Over gloo, eight ranks sent 865 to 870 TCP segments for one of the benchmark's sums, and 218 to 221 for its checksums (three times 20 sums, by the kernel's count).
A quarter of the unaudited step's 1.5 s is about the 0.4 s that the tally does not explain. That share comes from sums of 8 kB; a real gradient's checksums are 0.4% of its bytes.

With an early tally, a CPU launches them after the job's sums, and the tally's thread compares them. They are as many as before, but no step waits for them. One machine has no limit on packets, so only a cluster can show that gain. On a GPU they stay where they were.

## Rounds that are gone

| change | rounds before | after |
|---|---|---|
| Lightning's SIGTERM, and Slurm's warning, are a field of the gradient's tally | 2 in a quiet step; 3 under Slurm | 1 |
| So is the refusal of weights that a script has replaced | 1 in a start's first step | 0 |

A signal that comes during an update now takes effect a step later. Ranks still ask each other after a validation.

## Who still waits

- A sampled step, the step after a sample or a save, and a start's first two steps take the usual tally.
- A GPU with over 256 MiB of state, a job that repairs, and the step before a sample give the update a tally of its own.
- A job with 16-bit sums makes its known sums, and adds up its buckets, between the gradient and the tally.
- `Trainer` with `enable_jit_checkpoint` takes a round in each step. So does a framework while it writes a save in the background.
