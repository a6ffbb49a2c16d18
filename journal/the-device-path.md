# The device path, and a rehearsal of the 70B job

**The problem.** The PyTorch audit had only run on CPUs. A GPU would have got tensor code that copies
each operand to float64, and compiled graphs were refused there. We could not get a GPU, so we needed
kernels that can be tested without one, and a way to find out what they would cost.

## Kernels

- **Answers go into slots** of a zeroed page, by atomic adds of integers, which do not depend on order.
  So a fingerprint is one launch, and a step reads a few pages instead of stacking 100,000 scalars.
- **Addresses or tensors?** Triton asks a tensor for a writable pointer, which marks sealed memory as
  lent, so we passed addresses. The PTX then showed loads of two bytes: alignment does not survive the
  cast. A hint mends that, but Triton 3.6 ignores it on a scalar. The test now looks for wide loads.
- **Inductor's kernels** are rebuilt from their source in their first configuration. Keeping the job's
  own object would have kept a choice made by timing, and a witness might have made another.

## Where to check a product

For 8,192 × 8,192 × 28,672, which takes 4.9 ms at 791 TFLOP/s. All is computed from bytes; none was timed.

| | extra bytes | predicted | tolerance | |
|---|---|---|---|---|
| The rounded result | 1.1 GB | 5% | 0.47 | the level `light` |
| A float32 output, then rounded and compared | 3.4 GB | 16% | 0.007 | the other levels |
| In the product's epilogue | 0.6 GB | 4%, and whatever Triton loses to cuBLAS | about 0.004 | not kept |

We compiled a persistent Triton product for Hopper with and without the epilogue. It goes from 156
registers to all 255, and does not spill. It replaces the job's kernel, so only a GPU can say whether it keeps
the job's bits and speed. It is the first thing to try on one.

## The rehearsal

`FakeTensor` would have timed its own dispatch, and the checker steps aside for it. So the rehearsal
takes over the kernels of the meta device, which also sees the audit's own copies. It found:

| | before | after |
|---|---|---|
| Reading the state waited once for each tensor, since a flag was read too early | 2,897 waits | 2 |
| A tensor that is only held was fingerprinted twice, and a sent one again at a level that keeps no seals | 5.4 TB | 4.5 TB |
| With those, and no bookkeeping for the calls that `light` does not check | 36% predicted | 23% |

Reading the code found a wait for each product's tolerance, and that the tally went round gloo's ring, in 8,190 hops
at 4,096 ranks. It now takes 8 along a tree. At 64 ranks on one machine that changed nothing measurable.
The first tree hung a report-only job: a failed receive lived on in the error's traceback, and kept the group's connections open.

**Our wrong guess** was that checksums would be the cost. Of the 59 GB that `light` adds to a layer,
checksums are 17, the collectives' checks 15, and **fingerprints of the products' operands 27**. Those are
taken before and after each product, so that a script's own race cannot get a healthy chip named, and they
name the work in a dispute. The way to 5% is therefore a change of design, and we did not make it blind:

1. Take a product's fingerprints in the passes that make its checksums, or only after a first alarm. The second is
   simple, but an error that comes once would then only make a suspect. Checksums alone are a predicted 5%.
2. Check the collectives of only some steps.
3. Read the state's 2,892 tensors at the end of the gradient, while the host is ahead, or in one launch.
   The device now waits about 0.5 s for that. At `standard` it waits 3 s, mostly for the update's checks.

## What would break at 100,000

- **Trails.** At 21 bytes a call, 4,096 ranks write roughly 2 GB a step at `standard`, and nothing deletes it.
  100,000 would write 50 GB, in 100,000 files for each checkpoint. They need a retention rule first.
- **The roster** is gathered by every rank at each start, round a ring: about 15 MB each, in 100,000 hops.
  It should go up the tree once, and each rank should fetch the few chips that it needs.
- **The audit's gloo group** connects every pair of ranks, unless PyTorch is told to connect lazily.
  That may already fail at 4,096, which no real group of ours has reached.
- **Sums over ranks.** The bound on rounding is already 0.05% of the sum of all magnitudes at 4,096.
  Ordered sums are exact, but cost more.
- **Alarms.** A limit that fails one sound product in 10⁹ would stop such a job every five steps.
