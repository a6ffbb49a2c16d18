# Reading each buffer once

**The problem.** The audit added 20 to 56% to a compiled Llama of width 2,048 under FSDP2, and 53% to its peak memory. A rank with a 109 MB shard moved 5.8 GB in a step.
`make pytorch-overhead ARGS=--count` now counts those bytes by cause, and `replayaudit estimate --json` does so for a GPU. [Twins](sums-without-twins.md) are another entry's.

All times are from one core of an EPYC whose other cores were busy. The bytes are exact. Most times are from one run, and only show what is large.

## The roofline

That core reads 11 to 13 GB/s, copies 5, and multiplies 100 GFLOP/s. **It copies into fresh 4 KiB pages at 0.7 GB/s,** and into fresh huge pages at 4 to 5.

These are bytes for each weight of the model, on two ranks, with bfloat16 arithmetic and float32 state. Activations are left out.

| pass | must move | before | now |
|---|---|---|---|
| Gathered weights as they leave and arrive, in both passes | 6 | 16 | 8, and 2 for the step's log |
| Weights as operands of recomputed products | 0, if the gather's pass served | 3 | 3 |
| Checksums: the weight, and its gradient's sums and result | 4 | 8 | 8 |
| The gradient's fingerprint and largest value | 0, if the checksum's pass served | 4 | 2 |
| The summand, and the sum | 6 | 22, and a twin | 6, and 4 for the step's log |
| State and gradients at rest, and the update twice | 4 | 50 with spares | 4 from memory; 20 more are hashed in the cache, in the job's own pass |
| **In all** | **20** | **103** | **37** |

At width 4,096 the floor is 4.4 GB for weights and about 2 GB for 4,096 tokens' activations, or 0.6 s. The checksums' own arithmetic takes about 0.4 s. That is 1.3% of a step of 75 s, by arithmetic.

## Each change by itself

At width 2,048 with 512 tokens, unless it says otherwise.

| change | before | after |
|---|---|---|
| A sure fingerprint hashes each block in two ways while it is in the cache, and reads again only if they differ | 3.0 GB/s; 341 ms a step | 8.3 GB/s; 126 ms |
| Each of the two ways prefetches half of the next block | 65% of a plain fingerprint's speed | 88% |
| A gradient's largest magnitude comes from its fingerprint's pass, on a GPU too | 4.2 GB/s | 9.0 GB/s |
| The update's slices are rechecked, copied and fingerprinted in the pass that runs them, and the second run makes the new spare in the old one's memory | 397 ms; 981 MB cloned | 217 ms; 13 MB |
| Large results and copies ask for huge pages | 0.7 GB/s | 3.8 to 5.1 GB/s |
| A new spare is copied in its fingerprint's pass | 3 readings | 1 |
| A sample's copies of slices lie in blocks of 64 MiB (width 2,560) | the heap stays 460 MB larger | 320 MB |

Huge pages also make a checked product's result cheaper than the job's own, which pays for small ones. So part of that gain is an offset, which a job with `THP_MEM_ALLOC_ENABLE=1` would not see.

With checksums in place of twins as well, an eager float32 Llama of width 1,024 on one thread a rank took 13, 11 and 17% longer than unaudited, without samples. The old code took 17, 16 and 18%, by turns.
The counted passes explain only 5 of those points. Peak memory fell from +48% to +16% or less at widths 2,048 and 2,560, mostly by the twins and, at 2,560, by having no spares.
`make recall` with 64 tokens caught 81% of 97 faults, and all 57 in products.

## Not done, and wrong guesses

- **We expected hashing to be the cost.** All counted passes were 1.05 s of the 2.4 s added. Most of the rest was twins and page faults, and the first changes did not show on the clock while twins remained.
- **One fingerprint for an operand that several products share** would save 0.2% on a GPU. Compiled kernels and `.data` write without a new version, so a stale one could name a healthy chip.
- **The gather's pass cannot serve as the operand's.** FSDP2 copies the weights out of the gathered buffer, and a name needs the bytes that the product read.
- **A ballot still reads the state again.** Once the step has overwritten its inputs, nothing else tells a stray write from wrong arithmetic.
- **Spares stay,** and are most of the 25% that a small CPU job adds to its memory. They are what restores a flipped bit without a replica.
- **`malloc_trim` after a sample** gave back 480 MB, but the next step dirtied 230 MB of the holes again. It was later kept for the rest.
- **The checksums' kernels** take 2 to 4% of a product: 0.9 ns for each sum, and 0.8 to 1 ns for each element of the left operand. They are unchanged.

## The GPU

`estimate` took the larger of the host's and the device's time between two waits. That hides the idling just after a wait, and with one wait in a step would hide all of it. It now follows the device's queue.
That made the prediction for the 70B job worse: 30% while twins remained, of which 15 points were the device waiting for a busy host.
Without twins and with one wait it is 23%: 9.9 points of the device's work, 12 of waiting, and the samples. At `light`, the device's work grows by 8.2%.

One layer still moves these, where 3.7 GB is 1% of a step:

| pass | GB |
|---|---|
| Float32 sums, read and rounded; at `light`, rounded results | 9.4; 3.2 |
| The checksums' operands | 6.9 |
| Operands, results and saved inputs of recomputed calls | 8.3 |
| Gathered weights | 3.6 |
| Summands | 3.7 for each pass |
| Gradients | 1.7 |

So passes alone cost about 10%, and 8% at `light`, and **the limits of 8% and 5% are missed.** Two changes lie between. Checksums and fingerprints in the product's epilogue would remove 14 GB a layer, but only a GPU can show that they keep cuBLAS's bits and speed.
And the device idles while the host checks the update, at 0.7 ms a weight. A rank that has spares could launch its update before the gradient's tally, and go back to the spares after an alarm.
