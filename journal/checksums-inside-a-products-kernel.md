# Checksums inside a product's kernel

**The problem.** Checksums of products are the largest cost of a rank in a large job, and the budget must keep them in about 61% of the steps.
They read both operands, and the result as float32. A kernel that took them while it multiplied would save those passes. **A trial of one keeps the job's bits at a third of the cost, but is not in the library.**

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

`bench/screen/in_the_kernel.py` tries three ways, on one Zen 5 core with busy neighbours (`in-the-kernel.jsonl`). They are forward products of 2,048 tokens in bfloat16.
The figures are processor time over PyTorch's own product, in %: medians of 25 rounds by turns, whose quartiles lie about 3 points either way. **All kept every bit.**

| inner size × columns | 2,048 × 2,048 | 2,048 × 7,168 | 7,168 × 2,048 |
|---|---|---|---|
| Today's passes | 12.2 | 8.0 | 6.8 |
| Panels of 256 rows, each checked while it is in the cache | 15.3 | 13.1 | 7.9 |
| Panels of 64 rows | 32.1 | 46.9 | 40.9 |
| 48 checksums appended to the weight, as a lower bound | 7.2 | 5.6 | 3.9 |
| A kernel of our own, unchecked | 1.0 | −1.4 | 32.6 |
| **The same with its checksums** | **3.3** | **1.6** | 36.1 |

- **Panels lose,** since oneDNN packs the whole weight again for each.
- **Appended columns** were timed without making them, copying the weight, or comparing anything. With those they would cost what today's passes do.
- **A post-op cannot do it.** This oneDNN has only `binary`, `eltwise`, `prelu`, `sum` and `dw`. None adds up a row, or has a second output. So there was nothing to time.
- **Our own kernel's checksums cost 2.3 to 3.5 points,** about a third of today's. It folds the weight as it packs it, multiplies by the checksums as by one more tile, and folds the sums in their registers.
  It first differed in 1 result of 4,500. oneDNN adds chunks of 1,024 terms by themselves here, which the script finds by trying.

**That kernel is not in the library.** It has one thread, one layout of three and one instruction set, and is slow once a tile of the weight outgrows the second cache. It would have to follow oneDNN's order for each shape and number of threads, and MKL's for float32.
And it would replace the job's own kernel, for a gain of about two points of a step on CPUs, where no large job trains. It does show that the design can keep both bits and speed.

We also tried to bring the passes nearer to their bounds. These are medians in ms, by turns, with a left operand of 14 million elements unless it says otherwise.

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
