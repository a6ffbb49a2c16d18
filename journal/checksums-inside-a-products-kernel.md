# Checksums inside a product's kernel

**The problem.** Checksums of products are the largest cost of a rank in a large job, and the budget must keep them in about 61% of the steps.
They read both operands, and the result as float32. A kernel that took them while it multiplied would save those passes. **We did not get one.**

## The roofline

One Zen 5 core, with busy neighbours, does a 512-bit multiply-add in 0.17 ns and reads 22 GB/s. These are ns for each element, in bfloat16, on a Llama's shapes at width 2,048.

| pass | bound by | least | takes |
|---|---|---|---|
| The right operand | 2 bytes | 0.09 | 0.09 to 0.17 |
| The left operand | 2 bytes, and one multiply-add | 0.17 | 0.3 to 0.45 |
| The float32 sums, rounded into the result | 8 bytes | 0.36 | 0.45 to 0.6 |
| The result again | 2 bytes | 0.09 | 0.09 |

In all that is 10 to 12 ms beside a product of 150 to 200 ms, and within twice the least. Asking oneDNN for float32 sums cost nothing: −4 to +3% on five shapes.

## On a CPU

These options were weighed from what we know of oneDNN's interface. None was built.

| option | why not |
|---|---|
| A post-op of oneDNN's | Those work on each element by itself, and cannot add up a row |
| The checksums of B as further columns of B | oneDNN packs B where we cannot reach it, so B would be copied. Two bfloat16 terms hold 16 bits, and the limit needs 19 |
| A product of our own, from oneDNN's small kernels | It must add in the order of oneDNN's own, which depends on the shape, the threads and the processor, and be as fast with AMX. We had no Xeon to try that on |

So we tried to bring the passes nearer to their bounds. These are medians in ms, by turns, with a left operand of 14 million elements unless it says otherwise.

| change, by itself | before | after | kept |
|---|---|---|---|
| Two vectors of checksums for each element, with AVX-512: float32, by rows; by columns | 10.3; 16.3 | 9.0; 14.1 | Yes. It [gained nothing on Zen 4](the-last-passes-and-a-samples-memory.md#what-gained-too-little), nor here in bfloat16 |
| Prefetching the left operand within the multiplications, after that change | 10.1; 13.6 | 10.3; 15.8 | No |
| Blocks twice as deep, after both | 10.3; 15.8 | 10.4; 16.8 | No |
| Rounding and reading back in one loop: 14 million sums | 11.4 | 12.4 | No |
| Prefetching the sums within the rounding loop | 9.6 | 9.4 | No: within the noise |

**A wrong guess.** Memory and arithmetic add up in these passes, so we expected prefetches between the multiplications to hide one behind the other. They did not.

## On a GPU

No GPU could be had, so it is still not known whether a Triton product with sums in its epilogue keeps cuBLAS's bits and speed. It would save 77 of the 287 GB that `estimate` counts for eight layers of the 70B job, and the wider results' writing.
