# Making the shadow cheap

**The problem.** The engine that checks each call as it is made had to add at most 5% to a step at width 8,192, and at most 25 ms
(eager) or 10 ms (compiled) of Python to each layer. [docs/pytorch-cost.md](../docs/pytorch-cost.md) has where it ended.

Unless it says otherwise, a figure here is processor time on a Xeon with three times as many busy threads as cores.
There one core reads 7 GB/s, and takes page faults at 1.5 GB/s, so fresh memory costs more than the arithmetic that fills it.

## What was kept

These came with the engine, and were not timed one by one: splitting large pointwise calls so that their checks run in the cache,
huge pages for copies, folding a sum over ranks in C, hashing a call by numbers instead of `repr`, and letting the replicas' vote stand
for a shadow inside `torch.optim` optimizers. With them a layer took 48 ms eager and 26 ms compiled, against the old engine's 243.

**A copy is checked against its source.** FSDP2 copies every weight three times in a step, and every gradient once. Each copy had a shadow,
which wrote a layer's worth of fresh memory and read it back. Its copies were 0.8 s of the 17 s of a step at width 2,048. Now the fingerprint
that the output should have is taken from the pieces of the source, in one pass and with no memory (`check/copying.py`).

**A large pointwise call that cannot be split gets huge pages for its shadow,** through the operator's `out=` form. The job's own
output keeps the pages that it would have had unaudited.

**The memory of small copies is used again.** The C library sometimes gave parts of 8 MiB back to the system after each call, depending on how its heap lay.

| ms for 64 M bfloat16 values, one thread, parts of 8 MiB | unaudited | before, in two processes | after |
|---|---|---|---|
| `copy_` | 33 | 90, 95 | 66 |
| FSDP2's copy out of its buffer | 33 | 172, 157 | 105 |
| FSDP2's copy into it | 32 | 111, 120 | 75 |
| `mul` by a row | 106 | 265, 239 | 185 |
| `float()` | 165 | 432, 514 | 283 |
| `lerp_` | 42 | 256, 168 | 143 |

We have no whole step at width 8,192 from before these, so their effect on it is unknown.

The first two shortcuts can only pass a call. If one disagrees, the call gets its ordinary shadow, and only that raises an alarm. So a mistake in a
shortcut, or an `out=` kernel that rounds differently, costs time and cannot name a healthy chip.

## Wrong guesses

- **That the float32 sums were a much slower kernel.** A profile showed them taking as long as a whole unaudited step. Side by side on one
  thread, 1,024 × 4,096 × 4,096 in bfloat16, the best of three took 471 ms plain and 492 checked going forward, 495 and 558 for the input's
  gradient, and 535 and 579 for the weight's. That includes the checksums, whose share falls with size. The first call of each shape takes
  three to five times as long, because it is probed.
- **That the copies for in-place calls needed no pool.** The first trial took no page faults. Another process, with the same code, took 65,000 in each call.
- **That the shadow was the main cost.** At width 8,192 it is 0.6 to 1.4 s of a step, and fingerprints are 2.7 to 4.9 s. Start with those.
- **That small savings in Python would show.** We cut some views, clones and set look-ups from each call. The same command gave 37 ms a layer before
  and 41 after, so the noise is larger than the gain. A layer makes 65,000 calls of functions, the job's own included, and no function
  of the audit has a tenth of the time. Another factor of two needs the path of one call written in C++.
- **That a quiet machine would be like ours.** The first one that we got had no bfloat16 instructions. No bfloat16 step at width 8,192 ended
  there within three minutes, nor one product within 80 s, so its figures are for float32.

## Not tried

- Taking the operands' fingerprints in the pass that checks a product, and its result's in the pass that rounds it.
- A faster fingerprint for AVX2. Its vectors are 64 bytes wide, and only AVX-512 was tuned.
- Telling which buffers of a generated kernel are pure outputs, so as not to zero, scan and copy them first.
- Splitting pointwise calls that broadcast, and other sizes of part.
- Letting new memory go unfilled. The audit turns `fill_uninitialized_memory` on, and the baseline has it off.
- Leaving out the shadow that a product under 2 MFLOP gets beside its checksum. Products are a quarter of the time in checks at width 64, and
  no product of a real layer is that small, so it would improve only the benchmark.
