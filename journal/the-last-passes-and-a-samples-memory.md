# The last passes, and a sample's memory

**The problem.** The audit [added 6.9%](timing-the-cheaper-step.md) to the main job, and 15% to its peak memory, or 43% in a sample. The update was half of the time.

**What came of it: the memory fell to under 1%, or 9% in a sample. The time did not fall: it is 7.8%.** See [the whole job](#the-whole-job). All other figures are from Zen 4 cores whose neighbours were busy.

## The roofline

A rank of the main job has 110 million of the 220 million weights, and 4,096 tokens. These are the GB that the audit moves in a sound bfloat16 step, by arithmetic.

| pass | must move | moves |
|---|---|---|
| Gathered weights as they leave and arrive, twice | 1.3 | 1.8, since a rank reads its own piece again |
| Results and operands of recomputed calls | 0.7 | 1.2 |
| Checksums: both operands, the float32 sums, and the result again | 3.0 | 3.8 |
| Gradients, as autograd makes them and as the update gets them | 0.4 | 0.9 |
| The summand and the sum | 1.3 | 1.3 |
| Weights at rest | 0.4 | 0.4 |
| **In all** | **7.1** | **9.4** |

One core reads 13 to 17 GB/s, so that is 0.6 s. The checksums' own multiplications take 0.1 s, and Adam's second run 0.1 s. The update's copies and hashes move 10 GB more in the caches, in 0.2 s.
So the floor is about 1 s of processor time, in a step of 60 s on one core. A sample is at least one step, and so one point. `perf` found the audit's C kernels at 1.7% of such a rank's time.

Threads do not keep that ratio. The job's products scale with them, and these passes only until the memory is busy.

## The update

These are ms for fused AdamW on 100 million weights, sorted. Unaudited it takes 100 on one thread, and 36 on six. Each row includes those above it.

| | 1 thread | 4 threads | 6 threads |
|---|---|---|---|
| Before | 419, 452, 455, 487, 549 | 214, 219, 227, 231, 232 | 151, 164, 171, 174, 177 |
| Arguments and addresses are worked out once | 425, 433, 463, 493, 689 | | 167, 184, 187, 188, 191 |
| An input whose slice has the expected fingerprint is hashed once, not twice | 404, 428, 464, 497, 585 | | 146, 153, 153, 154, 166 |
| Threads start twice for a slice's ten passes | 381, 431, 442, 458, 495 | 148, 154, 155, 178, 190 | 148, 156, 162, 162, 163 |
| No thread prefetches another's whole block | | 109, 111, 116, 125, 135 | 94, 99, 103, 103, 118 |

**We had guessed page faults or bandwidth.** `perf` showed threads waiting for each other for 45% of the time. The first two changes gained nothing that we could see.
Slices of 32,768 elements a thread, which fit the second cache, were slower on any of these numbers of threads. They are used only from nine threads on, where larger ones would overflow the last cache. That choice is by arithmetic.

**On three threads the main job's update was not sliced at all,** since its lengths do not divide by three, and took 1.3 s. Nor was DeepSpeed's or Megatron's flat shard.
A fused kernel, or any on one thread, has odd elements only at its very end. Those now take any length: 0.42 s. Other kernels on several threads still need even lengths.

## Memory

| peak in MiB, one run each | unaudited | sound step | sampled step |
|---|---|---|---|
| Before, with the replay log on | 4,302 | 4,591 | 6,675 |
| FSDP2's twin follows its sum, on the same terms negated in place; with 1,024 tokens and no log | 4,512 | 4,556 | 5,365 |

- Gloo copies the terms of each sum. So a twin beside its sum held two further copies of a layer's gradient. This is only for Gloo: a GPU's twin must be in a buffer of its own, to show a registered buffer's other plan.
- A replay of another replica's batch throws FSDP2's sums away, and no sample ever looked at their twins. They have none now, which saves one of a sample's three further sums.
- The peak was then the known sum. The replay's gradients are now freed before it, and only the rank's own part of the right result is made.
- The handle of a blocking collective kept its buffers until the next one, such as all gathered weights through the forward pass.

A sample must keep the first run's gradients while it replays. In this job of one layer on two ranks those alone are 10% of the peak, so **its sampled step cannot meet 5%.**
The replay log holds about 7% while it is on or on trial, which it is only where steps are long.

## The job's own service

It ran on training's cores without [what makes a node cheap when idle](an-idle-service-and-a-rarer-sample.md), and two loops woke it 20 times a second each.
On four cores it used 34, 42 and 28 ms a second, and switched in 450 times. Now it is 19, 16 and 12 ms, and 90 times. We did not time those three changes apart.

## What gained too little

| tried | before | after |
|---|---|---|
| Rounding the sums with AVX-512 intrinsics: ms for a whole check, medians | 12.3, 13.3 | 12.0, 12.4 |
| Two vectors of checksums for each element of the left operand: ns for each, with AVX-512 | 1.03, 0.91 | 1.04, 0.99 |
| The same with AVX2 | 1.64, 1.07 | 1.39, 0.97 |

The right operand and float32 sums are read at the memory's speed, and the left one takes under twice the time of its multiplications. Both changes were dropped.
Half as many checksums in float32 would halve those multiplications, but let errors 1.4 times as large pass.

Huge pages are not always cheap. In a virtual machine that gives free memory back, 256 MiB of them took 27 to 970 ms, and small ones 220 to 280.

Not built: a native loop in which each thread runs its own slices, with no waiting. It would call PyTorch's kernels past every dispatch mode, and so past every fault injector.

## The whole job

On 32 idle Zen 3 cores in float32, with 16 threads a rank, by turns with 25607662. [The results](../docs/results.md#time-added) have the other jobs.

| added, in % | 25607662 | 0.4.0.dev2, on another day | now |
|---|---|---|---|
| Time, with samples | | 6.3, 7.0, 7.4 | 8.8, 6.1, 8.6 |
| Without samples | 16.8, 13.5, 16.1 | | 7.4, 4.6, 7.1 |
| Peak memory | 28.5, 30.0, 28.8 | 14.6, 15.6, 15.6 | 0.1, 0.6, 0.1 |
| In a sampled step | | 42.1, 43.5, 43.3 | 9.0, 9.3, 9.3 |

**The update's gain on four and six threads does not show on 16.** The runs overlap, so a loss is not shown either. A sample still costs 1.4 steps, and a checkpoint under 0.05 points.

A sound step of 15.6 s grows by 0.7 to 1.2 s, and the limit allows 0.55. In float32 the two ranks move about 28 GB more, which would be 0.3 s at 100 GB/s. We did not measure that machine's bandwidth,
and these runs had no `--account`, so **what lies between is not known.** The first suspect is the length of slices at 16 threads, which was never timed by itself. The second is threads that wait for each other in every short pass.

## Later: slices on 16 threads

On the idle Zen 3, `--account` gave the update 0.50 s of the 1.25 s that a sound step gains. It had 0.48 s at 0.4.0.dev2, with state at rest. So on 16 threads it neither gained nor lost.
Then lengths of slices took turns, on two ranks of 16 threads (`slice-lengths.jsonl`). These are the update's medians and ranges, in ms.

| elements in a slice | alone, by `bench/screen/slice_lengths.py`: 9 steps | in the eager FSDP2 job with 32 tokens, by `--account`: 6 steps |
|---|---|---|
| 2^19 | 207 (195 to 229) | 588 (536 to 693) |
| 2^20 | 229 (212 to 298) | |
| 2^21 | 302 (267 to 346) | 398 (375 to 448) |
| 2^22 | 344 (283 to 402) | |

**The two methods disagree.** In the job, 2^21 won all six pairs, by about 1.2 points of the main job's step. Whole steps took 5.25 to 5.65 s, against 5.32 to 5.93.
One guess is that threads sleep between passes there, since a rank has 74 of them on 16 cores. Another is that the thread of `--account` itself slows short passes. Neither was tested.
Timing that job with both lengths, and without `--account`, would settle it.
[That timing](timing-release-0.4.md) chose 2^21.
