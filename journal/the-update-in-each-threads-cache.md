# The update in each thread's cache

**The problem.** On a CPU the update's check was half of the audit's cost in a job of two ranks: 0.48 s of the 0.9 s that a step of 15.8 s gained.
No budget may shed it. [Short slices lost to long ones](timing-release-0.4.md) in the job, though they won alone, and nobody knew why.

**The cause,** by arithmetic on those figures. A slice starts all threads four times, and in the job each start cost about 0.45 ms.
The likely reason is that libgomp lets threads sleep at once when a process has more of them than cores, and gloo's workers bring teams of their own. We did not test that apart.
So slices were long: 80 MiB with their copies, which no cache holds. Each weight then moved 144 bytes to and from memory, where the job's own update moves 28.

## Options

| option | outcome |
|---|---|
| Make libgomp's threads spin | It reads that setting only as it loads, before the audit does |
| A Python thread for each core | Not built. Pieces that fit the second cache would hold the interpreter for 170 ms a step, by arithmetic |
| AdamW in C of our own, as the second run | Not built. It would have to match every release's bits, for one optimizer |
| **One parallel region, in which each thread calls PyTorch's own kernel on its own pieces** | Chosen. PyTorch's stable C interface can call any operator through the dispatcher, from any thread |

A piece has 64 KiB of each tensor. A thread stops at a piece whose fingerprints disagree, and Python takes over with that thread's copies. So evidence and mending are the same code as before.
The loop in Python remains for optimizers that are not fused, for sampled steps, for `GradScaler`'s unscaling, and beneath any dispatch mode, which other threads would get past.

## Each change by itself

These are ms for fused AdamW on 50 million weights: medians and ranges of five runs by turns, on Zen 5 cores whose neighbours were busy. Each row includes those above it.

| | 1 thread | 4 threads | 12 threads |
|---|---|---|---|
| Unaudited | 39 (28 to 44) | 15 (13 to 16) | 10 (9 to 21) |
| The loop in Python | 171 (137 to 179) | 55 (53 to 60) | 50 (31 to 144) |
| Native pieces, from an earlier run in which Python took 163 and 55 | 149 (141 to 170) | 47 (44 to 47) | |
| Hashing prefetches the next piece | 145 (120 to 151) | 41 (40 to 43) | 25 (20 to 34) |

**A wrong guess.** We expected one thread to gain half. Its slices had fitted the last cache already, and what is left is arithmetic: by `perf`, 28% is Adam's two runs, 38% hashes, 16% copies, and most of the rest the dispatcher.

Sampled steps now have slices of 2^19 elements again, since there the longer ones had cost 5 points of peak memory.

## Threads that differ

An independent review found other bits than the unaudited job's after a late `torch.set_flush_denormal(True)`. That reaches only its own thread, and slices of either kind give elements to other threads than the whole call does.
Each update now asks all threads how they treat denormals, and is not sliced if they differ.
