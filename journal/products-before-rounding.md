# Checking products before they are rounded

**The problem.** A checksum of a bfloat16 result must allow for the rounding of every element in it. Our first screen
allowed 0.2 of a typical value, and caught 62% of flips. The float32 sums allow a limit 10,000 times as tight, but
`torch.mm(out_dtype=)` raises on a CPU, and the default level may not change a job's bits.
`docs/products.md` at 9d861bf has the method and the tables.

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

## Halving the cost on Zen 5

With bfloat16 instructions a core multiplies five times as fast as the Xeon did, so the check had grown from 1.3% of a product to 5 to 19%.
Once checksums are most of an audit's cost, that matters. These are shares of a layer's products, from `bench/products.py cost`, on a busy machine.
The runs are in commit 1145d7c, as `bench/results/products.jsonl`; a first one of the old code at each width gave 5.3 and 20.9%.

| on the sums; on the rounded result | d312d28 | now |
|---|---|---|
| width 4,096, one thread | 5.4; 3.9% | 3.2; 2.9% |
| width 1,024, one thread, three runs | 17.8 to 19.4; 14.0 to 14.9% | 9.8 to 10.3; 10.2 to 10.7% |
| width 4,096, four threads, two runs | 8.7 to 9.9; 6.1 to 7.5% | 7.1 to 8.0; 4.1 to 4.7% |
| width 1,024, four threads, three runs | 20 to 63; 16 to 57% | 38 to 50; 37 to 48% |

The runs on four threads shared their cores with other jobs, and mostly show threads waiting for each other: the unchanged fingerprint took from 1 to 18%
in them. They should be repeated on an idle machine. So should the kernel's own price for a float32 result. It was 0 to 4% on one thread, and at
width 4,096 it was higher with the new, smaller panels in all three pairs of runs, though not when both sizes took turns in one process.

Half of the time went into the pass over C, which waited for its own stores, and hashed the sums for a digest that nothing read. Most of the rest was the
multiplication of A by the checksums. That is in float32, at half the product's rate, so 32 checksums of 1,024 columns cost 6% at best.

| tried | result |
|---|---|
| Checksums in registers, the result prefetched, no hashes, and no second read of the result | the pass over C fell from 4.4 to 2.4 ms for 8 million sums, and B's from 3.8 to 1.5 ms. Kept |
| Blocks of A that fit the first cache, taken in the order in which A is stored | 7.8 to 8.6 ms became 6.9 to 7.3. Kept |
| Half as many checksums, with a limit √2 times as tight | 7 ms became 5.5, at the same tolerance. Kept up to 4,096 columns |
| The same at any width | the logits of a trained SmolLM2-135M had 2,276 suspects instead of 83, too many to examine |
| The same with a limit twice as tight | 51 suspects instead of 2 in a young Llama's 90 products |
| Panels of 32, 16 or 4 MiB, to keep the sums in the cache | no faster than 128 MiB, and the smallest slow the kernel by up to 7%. 32 MiB is kept, for the memory |
| 16 rows in the multiplication, or unrolling it | within the noise |
| 16 values of padding after each row of the sums | the kernel is up to 2% faster, in most shapes under 1%. Not kept: the sums would no longer be contiguous |
| Taking the result's fingerprint in the same pass | not built. A fingerprint costs 0.3 to 1.1% of a product, and few products need both |
| Less Python | not pursued. A check has 22 µs of it, or 0.4 ms a layer |

At width 1,024 the old code catches 3,397 of 3,409 flips that change a result, and the new code 3,398 of the same flips. In 320 products of those two
models there was no alarm, and none was run twice or had other bits. What is left runs near the speed of memory (C) or of the multiplier (A). The rounded result is
now hardly cheaper to check than the sums.

The Triton kernels now round the sums as they check them, which moves 6 bytes for each where it was 12. They divide A's inner side among programs, and take float8.
**They have still never run on a GPU:** we asked for one three times, and got none. So their tiles are guesses, and we do not know whether cuBLAS's float32
result keeps the job's bits. They pass in Triton's interpreter, and compile for Hopper with Triton 3.9 and with 3.6, which PyTorch 2.11 brings.

## The checksums and their limits, in 0.4.0

Products are nearly all of a step's arithmetic, so they get checksums. For C = A·B with inner size K, a fixed matrix R of weights gathers
up to 256 columns into each checksum, and C·R must equal A·(B·R). For 16-bit and float8 products this is done on the float32 sums, **before they are rounded.**

On a CPU those sums come from PyTorch's own oneDNN. Each shape is probed once, and if rounding its sums does not give the job's bits, the job's own
kernel runs and its rounded result is checked. Otherwise the rounded result is read once more when the product is done. A witness must use as many threads as the chip that it judges.

With u = 2⁻²⁴, there are two stages:

1. A checksum of size S is suspect if it is off by more than u·(60 + √K/4)·S. For a rounded result with unit roundoff ρ, add 1.75·ρ·S.
2. Each element of a suspect checksum is worked out in float64. With t its terms and P their largest partial sum, it is wrong if it is off by more than
   u·(4·√(K·(P² + Σt²)) + K·P²/Σ|t|). The first term is for rounding errors of random sign, and the second for errors of one sign.

This is a model and not a proof. A kernel that exceeds it costs a replay and never a verdict, since witnesses compute the same bits.
`_int_mm` gets Freivalds' test modulo 2⁶⁴, which a wrong result passes with a chance of at most 2⁻³². On a GPU, Triton kernels do the first stage
alone, with an estimated allowance for tensor cores. A product with no checksum runs twice: one that adds in place, or has block scales, and on a GPU a grouped one or float8 with `use_fast_accum`. [The journal](products-before-rounding.md) has what else was tried.
