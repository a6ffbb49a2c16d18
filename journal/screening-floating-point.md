# Screening floating point

**The problem.** Checksums on products alone leave most of a step unwatched. On the same 3,000 flips `sdcguard`
caught 53% of the harmful ones in products and none of 1,058 elsewhere. We needed more than both, for under 5%
at width 8,192. `docs/screen.md` had the derivation and the tables, until 471d3f5.

## The tolerance

On paper, for bfloat16, as a share of a typical value's root mean square:

| tile | bound | tolerance | extra arithmetic |
|---|---|---|---|
| 128 | 6 deviations of the rounding noise | 0.12 | 0.8% |
| 128 | 9.6 deviations, enough for 10¹⁸ tiles | 0.18 | 0.8% |
| 64 | worst case: the sum of the half ulps | 0.145 | 1.6% |
| 32 | worst case | 0.07 | 3.1% |

At the size of a real job the statistical bound is no tighter than the worst case on half the tile, and it needs
an assumption. A tile of 32 would have used most of the budget. We built only 64. We predicted 58% caught and
about a tie with `sdcguard`; it was 62% against 53%.

The accumulators' term is loose by about √K, because the only cheap bound on a partial sum is ‖a‖·‖b‖. In bfloat16
that moves the tolerance from 0.18 to 0.21 at width 8,192. In float32 it is the whole tolerance: 58% caught at
width 256, where the checks cannot see the lowest 12 or so bits. We left it, since a tighter bound assumes
something about the data.

## Outside products

Running an operator twice is the same instructions on the same data, so we do not. Elementwise operators are
worked out in a wider type. For attention we considered identities such as Σ dV = Σ dO. They are nearly free,
but add up a whole sequence's rounding, so they would see little but flips of the exponent. Running it again
with an operand doubled is exact, and costs as much as attention does. That is why the default checks one call
in four: all of them took width 8,192 from 4.7% to 6.4%. The first version (c1261dc) multiplied by −2, to change
more bits. That is exact only if the hardware rounds both signs alike, which we could not test on a GPU, so
it is +2 now.

## Speed

Each check is written once, as tensor code, and Inductor fuses it when the tensors are large. We chose that over
kernels by hand in both C and Triton. The first profile, at width 2,048 on 1,024 tokens, had the checks at 32%.
Nanoseconds for each element of an 8,192² matrix, on one core that reads a bfloat16 in 0.15:

| kernel | first | then | what changed |
|---|---|---|---|
| checksums of a transposed weight | 9.6 | 0.57 | Inductor walked it in logical order. We write the sum in the order of memory (03cfc0b) |
| comparing C | 1.7 | 0.47 | Taking an exponent by a cast to bits went through the stack. Rump's formula is three float operations (252a9de) |
| a bfloat16 `mul` | 1.4 | 0.57 | the same |
| a float32 `mul`, in float64 | 3.1 | 1.5 | 256-bit vectors, not 512 |

Wrong guesses: we thought strided tiles would vectorise best, and adjacent ones were as fast or faster (0.27
against 0.63 transposed). We blamed the reduction for the slow comparison, but `any`, `sum` and `amax` all took
about 1.7. Widening A in bands did not help (6% of the pass at width 2,048) until one buffer was reused (under 2%,
with the product).

Compiling a check at its second use would have made new kernels in every step, since Adam's step size is a
constant that all weights of one shape share. Now it must come in two different steps (1bc1c9a).

## What is not known

No GPU could be had. Tracing the CUDA branches with fake tensors found one bug: flash attention also returns
Python integers, which would have left it unchecked. There may be more. The default level is chosen from a CPU,
and by counting bytes we expect it to cost about 20% on an H200.

The machine was heavily loaded. Two settings that should cost the same differed by 5% over whole passes, so the
levels are priced by the time inside the checks. That leaves out whatever the checks do to the job's own caches.
At width 8,192 `full` was 6.4% by that measure and 13% over two whole passes, and we have not shown that the gap is
only noise.

So we timed `standard` alone against unwatched passes, taking turns: 4.9% (2.2 to 7.1), in 6 pairs of its own.
The default is at the limit, not safely under it. The next things to save are the float64 checks of float32
operators, about a third of the elementwise cost, and the second read of A for its norms.
[The whole audit](the-whole-pytorch-audit.md) goes on from here.
