# Sums without twins

**The problem.** Every sum over ranks had a twin, which doubled its traffic and copied its terms. A reduce-scatter's terms were also hashed four times and folded.
Before each of a step's two tallies all ranks added up 64 KiB of buckets, even if those were zeros, and each kind of sum had a known sum.

**What jobs reduce in.** Float32: the main benchmark, `estimate`, our FSDP2 and Megatron examples, and TorchTitan by default. The model's own type: DDP, DeepSpeed,
and Megatron-Core without `grad_reduce_in_fp32`. So a bfloat16 DDP job, such as `overhead.py --parallel ddp`, keeps its twins.

## What we chose

Two float64 numbers for each 1,024 terms: a weighted sum, and a sum of squares. One pass reads 9.7 GB/s on a core where `torch.sum` reads 12.5, which is the roofline.
The tables of a step go in one all-reduce, or early and without waiting once they reach 32 MiB. `bench/screen/sums.py` times a reduce-scatter of 128 MiB on two ranks, by turns on a busy machine:

| | ms |
|---|---|
| Unchecked | 525, 698, 489, 644, 655 |
| Checksums | 741, 1,026, 648, 791, 754 |
| Checksums and a twin | 1,641, 1,826, 2,178, 2,192, 1,924 |

Buckets are added up only for 100 steps after any rank had some. The first such step takes its tally twice.

## The limit, and a wrong guess

The first trial took rounding errors for independent, and allowed 2u·√R·S, where R is the number of ranks, u is 2⁻²⁴, and S is the root of the squares of a block's terms and result.
That promised 3e-4 of a typical value at 4,096 ranks. But a ring loses every term under half a unit in the last place of the sum so far, and all such losses may have one sign.
An output layer's row for a rare token can look like that: one rank has seen it, and the others have tiny terms. A false alarm here stops the job, so we allow 4u·R·S.

| ranks | smallest error seen, of a typical value | most of the limit that a small Llama's gradients used | that lost terms used | the last, of the first trial's limit |
|---|---|---|---|---|
| 2 | 2e-5 | 0.19 | 0.11 | 0.3 |
| 8 | 1e-4 | 0.10 | 0.17 | 1.0 |
| 64 | 8e-4 | 0.026 | 0.21 | 3.4 |
| 4,096 | 0.05 | 0.003 | 0.29 | 37 |

The lost terms are constructed. The real gradients stayed within the first trial's limit too, at about 0.5 of it, but we tried only 600 blocks at 4,096 ranks, and a 70B run has 10¹³.
It is a model and not a proof: it takes no partial sum to be much above S. Above 8,192 ranks twins stay.

## Two limits

That one limit was wrong in both directions. We had agreed to give up errors of about 1e-4, and at 4,096 ranks it gave up 0.05. Yet a ring whose second half nearly cancels its first used 1.54 of it, which stops a healthy job.

| option | result |
|---|---|
| Twins above 8 ranks | Every large job's traffic doubles again |
| The finer limit alone | Lost terms stop healthy jobs |
| **Both** | Chosen. A block fails beyond 4u·R·S·max(1, √R/8). Beyond 4u·max(8, √R)·S it is only unclear |

After an unclear block the step is run again with twins. A one-off gives another sum from the same terms, and an error that repeats fails its twin. Otherwise it was rounding, and the step stands.
That kind of sum then keeps its twins, so an output layer with rare tokens costs one rerun. If the rerun has other terms, or cannot be made, the certificate states the coarse limit.
Up to 8 ranks the two limits are the same, and nothing has changed.

**The cost.** `estimate` counts about 20 more launches in a step at 4,096 ranks, and no more traffic. A large group's sums in the update have twins, and so do all of a job without reruns. Those were not timed.
A small Llama's gradients used 0.24 of the finer limit at 64 ranks and 0.17 at 4,096, and the constructed lost terms 1.2 and 12. So a real run may keep twins for some kinds; we do not know how many.
The tests give three ranks the limits of 4,096. No job of that size has run with them.

## What else we found

- A chip with tiny errors from step 2 on was stopped by a sample's twin, and nothing before that step was withdrawn, since a twin's finding had always been the first error. It now counts as a sample's.
- The first sum of each kind keeps its twin. Otherwise a registered buffer's other plan would first show in a later sample, as an error.
- The weights are ±1 to ±1.25. With ±1, half of all swaps would cancel.
- The twins that remain go into memory that is not filled first, and a CPU compares one in a single pass. We did not time those two apart.

## Work for each rank

A group's ranks are listed once, and an all-gather's own piece is one view. `bench/screen/one_rank.py` gives the host time added to one layer's three collectives, in ms:

| level | 8 ranks | 4,096 | 131,072 |
|---|---|---|---|
| `light` | 2.3 | 2.1 | 2.2 |
| `standard` | 2.0 | 2.2 | 3.4 |
| `full` | 3.3 | 3.0 | 3.7 |

These are medians on an overloaded machine, and vary by a quarter or more. The step at `standard` is the return of twins, and misses our limit of 10%. An all-to-all still takes some Python for each rank, though only one launch on a GPU for each side.
