# An independent review of the cheaper step

It attacked the single tally, the checksums of sums, the single pass over buffers, and unfilled memory.

| found | how | now |
|---|---|---|
| **A wrong update was saved and offered.** It stopped counting as pending just before its tally, so the inquest wrote a rescue. The wrong state matched its own fingerprints | A flip in step 5's update left `attempt-1-step-4`, whose Adam had counted 5 steps. The test had asked only that no checkpoint be called step 5 | Mended |
| **Unfilled memory stopped healthy jobs,** and `verify` withdrew a healthy run | A short batch, padded with `new_empty`, in a later step or on one rank | [Taken out](filling-new-memory.md) |
| A certificate overstated what checksums see | On 8 ranks it said 1e-4 of a typical value. Beside one value 10,000 times the rest, or with terms 1,000 times the result, 0.04 passed | It says so |
| A script that raises in the gradient after a wrong update loses the verdict | The top bit of a weight's exponent, and a test for finite gradients. 25607662 names the chip | [Mended](one-tally-in-a-step.md#a-script-that-fails-meanwhile) |

## What held

- 23 faults around a riding update, in tensors large enough for slices: a wrong call, and a weight, moment or gradient that rots before it, after it or in the next gradient.
  They ran under FSDP2, and DDP on two and three hosts. After the mend, every checkpoint on offer equalled a healthy run's bit for bit, and no healthy chip was named.
- Lowest bits in a reduce-scatter, an update's sum and a tensor-parallel sum are never proved.
- A result on huge pages can be resized, forked, shared and pickled like any other.
- Terms built to cancel used at most 0.27 of the limit up to 64 ranks, and 0.59 at 512.

## Left open

- At 4,096 ranks, a ring whose first half all have one value, and whose second half nearly its opposite, used 1.54 of the limit. [Mended](sums-without-twins.md#two-limits).
- A term that is not finite leaves its whole block unchecked, where a twin saw the other elements.
- By reading, on a GPU: a gradient that changed at rest in a riding update is restored from its spare after the next gradient has been computed, perhaps in the same buffer. The replicas' vote should then stop the job.
