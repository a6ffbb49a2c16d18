# Checking products before they are rounded

**The problem.** A checksum of a bfloat16 result must allow for the rounding of every element in it. Our first screen
allowed 0.2 of a typical value, and caught 62% of flips. The float32 sums allow a limit 10,000 times as tight, but
`torch.mm(out_dtype=)` raises on a CPU, and the default level may not change a job's bits.
[docs/products.md](../docs/products.md) has the method and the tables.

## Where to get the sums

| kernel | GFLOP/s, 4 threads | the job's bits? |
|---|---|---|
| PyTorch's bfloat16 `mm` | 215 | |
| MKL's `cblas_gemm_bf16bf16f32`, which PyTorch exports | 231 | no: 3 values in 10,000 differ |
| float32 `mm` of widened operands | 369, without the copies | no |
| the oneDNN inside PyTorch, with a float32 result | as the first, within 3% | **yes**, in all 21 shapes and layouts of the first trial |

We had expected to need a second level that changes bits, and a baseline on the same kernels. The last row made that
baseline needless. Its price is that PyTorch does not export oneDNN, so we read its symbol table. If a build is stripped, the probe fails
and the rounded result is checked: the job's bits do not depend on the trick. We did not try the oneDNN on PyPI, since another
version may block its sums differently.

The first probe made the second half of each sum cancel the first, term for term. With K = 2,048 every result was exactly
zero, because the halves fell into identical blocks, so it showed nothing. It now cancels in reverse order. A comparison on
random shapes, layouts and values then found one wrong pass: an expanded operand cannot hold the probe's values. Those are no longer probed.

## One threshold or two

A single threshold must hold for every checksum of a long run, whatever the data. A trial put it at 2e-4 of a typical value,
which caught 99.3% at width 1,024, and it grows with √K. With a second stage in float64 the first needs only to be right
999 times in 1,000. That gives 2e-5 and 99.9% at width 512, and 99.5% at 8,192. It also removed the special cases: whatever stage two cannot judge is run twice.

Our first limit for stage one was 1.25·u·√(K + 64), five deviations on paper. It raised no alarm, but 5% of the bfloat16 arithmetic and
13% of the float32 had too many suspects and was run twice. Real weight gradients have correlated terms, and we had left out the check's own
rounding. Large K needed *less* than we gave it, since kernels add in blocks. With u·(60 + √K/4), 0.2% is run twice.

## Cost

Columns are dealt to checksums in turn, and not in tiles of neighbours. So adding up a row needs no sums across a
vector, and a burst of errors falls into different checksums.

| tried | result |
|---|---|
| 256 elements in a checksum instead of 128 | halves the check's arithmetic, which was 40% of its time. Kept |
| spans of 512 values, with prefetching | the pass over A and C fell from 17 to 13 ms. Kept |
| panels of 256, 1,024 or 4,096 rows | no difference in the kernel's time. Panels are as large as 128 MiB allows, so that all threads have rows to check |
| huge pages for the sums | the float32 result cost about 1.5% instead of 2%, which is near the noise. Kept |
| padding the rows of the sums | within the noise |
| deciding once for each shape, and keeping views of the scratch | 78 to 41 µs a product |
| four rows at a time in the integer check | 16, 19 and 22 ms became 13, 21 and 16. Not kept |

We aimed at 1.2% for a 70B layer. The check takes 1.3%, and writing float32 costs the kernel up to 3% more, which we had not counted on.
All of this was timed in processor seconds on a machine with five times as many busy threads as cores, so it should be measured again on an idle one.

## When the probe was wrong

An independent review had two healthy chips named in a mixture of experts, on Zen 5. PyTorch leaves oneDNN out for products of
up to 4,096 multiplications, and the probe passed 34 of 232 such shapes that it should not have: with so few terms, all of a size, its
sums were exact in any order. The job then ran our kernel, the second run of a small product ran PyTorch's, and the two results
counted as a chip that contradicts itself. A false alarm in float16 had the same cause. With K = 1 our kernel gave -0 where
PyTorch's gave +0, and the probe compared values and not bits.

A better probe alone would have mended the case and left the class. So the second run now goes through `multiply` too, as a
witness's always did, and a test forces the probe to pass a wrong kernel. For the job's bits, a product with a side under 16 keeps PyTorch's
kernel, and the probe's terms span 2²⁴ in size, cancel in a random order, and include zeros and denormals.
`test_processor_paths.py` compares bits under five settings of oneDNN's, PyTorch's and our instruction sets.

"Whatever stage two cannot judge is run twice" was also too easy. It missed a huge error that repeats, in 32 of the 48 kinds of
numbers in `test_product_scales.py`, and we had excused those. Such products now get a checksum in float64 first, with the worst-case bound.
