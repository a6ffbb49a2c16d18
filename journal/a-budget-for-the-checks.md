# A budget for the checks

**The problem.** With every check, the audit added 6 to 17% to a step, against a limit of 5%. Tuning could not close that: reading each buffer just once would still cost an H200 a predicted 6%.
So some checks must run on only some steps. [The manual](../docs/budget.md) has the rules that came of it.

## Options

The first five were tried on a Xeon in bfloat16 at width 2,048, as one rank of 256, before the library had a budget. Recall was from 687 faults in SmolLM2.

| option | result | taken? |
|---|---|---|
| A fixed, cheaper set of checks | None stayed under 5% on every job, and jobs that could afford more would lose it for nothing | No |
| Checksums on rounded results, in every step | Saves 2.0 points, but never catches a chip whose errors are all small | No; it stays as the level `light` |
| Shed the checks of updates and sums too | Saves 0.5 and 0.7 points at scale, and 4.6 on two ranks. But looking back replays only gradients, and relies on those checks | No |
| Measure the cost from whole steps of each kind | Read a cost of 7% as 1%. With a margin for noise it still spent 6.4% | No |
| Clocks around each check | 4.5 ± 0.5% by turns, where it aimed at 4.5 | **Yes** |
| Stop at the budget, and state longer odds | 2% of cost gives 91% odds | No: the promise comes first. `min_check_share` gives it to an operator who wants it |
| Send each step's timing in its tally | A field more in every step, and tied to when the tally is read | No: one message on the side channel in 100 steps |
| Work out a step's kind again from the secret, in `verify` | Needs the secret and every plan's history | No: the logs keep one digit a step |

## What each shed check saves

In points of a step, each alone. The EPYC's rows are of `bench/screen/shedding.py`: one rank of 256, width 1,024, bfloat16, 30 rounds, with about three times as many busy processes as cores (`shedding.jsonl`).

| | samples, from 1 in 100 to 1 in 500 | gathers | results | all checksums | all three | what is never shed |
|---|---|---|---|---|---|---|
| EPYC, compiled, by the library's clocks | | 0.5 | 1.0 | 4.6 | 6.1 | 3.5 |
| The same by whole steps | | −1.0 ± 2.8 | 2.5 ± 2.4 | 8.0 ± 2.1 | 7.6 ± 2.2 | |
| EPYC, eager, by the clocks | | 0.5 | 0.8 | 4.8 | 6.1 | 3.4 |
| The same by whole steps | | 2.9 ± 3.2 | 0.8 ± 2.4 | 6.0 ± 2.6 | 7.9 ± 2.6 | |
| The 70B job on H200s, predicted | 0.9 | 1.0 | 1.5 | 4.6 | 7.1 | 2.1, and the device's waits |

Whole steps were too noisy to confirm more than the total and the checksums, which is also why the library does not use them. The floor lets a job shed only a third of its checksums.
The samples' gain is arithmetic: 0.8 points for each step that a sample costs.

**So the floor alone keeps the 70B job over 5%.** Its device's work grows by a predicted 5.5%, of which checksums are 3.1. The replay log adds 1.2. With the device's waits for a busy host, two runs of `estimate` gave 8.6 and 10.9%.

## The floor

The trial counted the recomputed products by number, which gives a Llama 44% and a floor of 61%. A chip errs in proportion to its work, and by arithmetic the share is 39%, since a layer's widest product is not recomputed.
We take the lower, allow for checksums that catch 99% and not all, and give no credit for outliers, which a chip with only small errors never makes. That is 67%, and costs an H200 a predicted 0.3 points more.

`make odds` drew 309 chips, and named 308. Before a suspicion it caught 308 of 392 errors, or 78.6%, where the formula takes 79.0%. That count includes errors that changed no gradient.
After the third rule for results below, it named 120 of 120 more, and caught 120 of 147.
The one chip that went unnamed showed a gap which has nothing to do with the budget. Its error sent a token to another expert in one of a layer's two runs, and PyTorch raised `CheckpointError` before any tally.

A job with nothing patched ran 1,500 steps, and lost a rank at step 1,250. It had every check for 1,000 steps, and then checksums in 328 of 500. It shed again from the fourth step after its restart, and ended with an unaudited job's bits.
We also forced shedding on 77 existing tests, most of them of healthy jobs and frameworks. None raised a false alarm. Three failed as they must: two demand that all products be checked, and one that a recomputed product's first error name its chip.

## Which results can go without a hash

The audit sees products, and nothing of what joins them.

1. **The trial kept only the last result of each recomputed stretch.** That saw 341 of 341 faults in a Llama. In a parallel block, as in GPT-J, attention's projection goes straight to the layer's output, and no later product reads it.
2. **So we kept every result of the layer's own width,** and dropped a wider one if the next product's input had its width, or half of it. An independent review broke that with a block as in xLSTM.
   Half of the wide values go round the next product, and the last product's input was not kept. A flipped sign was applied with no alarm, even in steps with checksums, since a recomputed product has none.
3. **Now** every product that could read wide values must be compared within the recomputation that made them, and attention's result must be the very memory that the next product reads.
   A test flips a bit in each product of nine kinds of layer, and demands that the ends see all that every hash would.

One assumption is left, and certificates state it: wide values leave a layer only through a product. A walk of autograd's graph would prove that for an eager layer, but a compiled one is a single node.
Keeping every result, and shedding only the operands' hashes, needs no assumption. By bytes it would cost an H200 about 0.4 points more.

## Wrong guesses

- We thought a sample's share alone decided how many samples there are. The bar for outliers tunes itself to a share of its own, which would have left one step in 200 sampled. It now follows the plan.
- A clock that read no number was at first taken for the highest cost. That shed checks which the job did not even have. Such a timing is now dropped.
- `status` first took its figures from the newest certificate's weakest stretch, and so showed 67% for a job that had gone back to every check.

## Not known

The events for a GPU have been tested only against a mock. The odds are measured on CPUs, where a failed checksum names its chip at once. On a GPU that takes a second error, which the formula allows for.

## The floor, and the clocks, in 0.4.0

Each step is drawn by itself from the run's secret, alike on all ranks, so a periodic fault is caught as often as any other.

- A job whose checks fit its budget.
- A run's first 1,000 steps, also if it begins from another run's checkpoint, and the first three after each start.
- Each sampled step, and a drawn 2% of the others.
- A job with a named chip or a lone suspect in it, until the repair. A lone suspect of another run counts if the service lists it as the job starts.
- For 20,000 steps, a job with a host that any of the run's cases has suspected.
- The levels `"full"` and `None`, and a job that is only `sampled` because the audit sees too few of its products.

Products that activation checkpointing makes twice are compared in every step. If they are a share *t* of the job's products, and a share *s* of the steps have checksums,
then *c* = *r* (*t* + (1 − *t*) *s*). The job counts *t* by number and by arithmetic, and takes the lower, on its weakest rank. For *r* it takes 0.99, or 0.84 at the level `"light"`, times the share of its matrices that it sees.

Clocks run around the audit's own work in the drawn 2% of steps: wall clocks on a CPU, where the log's thread counts too, and events on a GPU, which are never waited for. Samples are timed as whole steps.
Every 100 steps the ranks combine their medians, and choose one plan. A wrong clock can change that plan, but cannot take it under the floor. Checkpoints keep the costs for a restart.

The clocks miss the service, checkpoints, and what the checks cost the job in its caches. So the audit aims at four fifths of the budget.
