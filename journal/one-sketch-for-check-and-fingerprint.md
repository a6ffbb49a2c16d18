# One sketch for the check, the fingerprint and the checksum

Each buffer needs three things: a check of its arithmetic, a fingerprint for replays to compare, and, for
gradients, a checksum that survives summing. A first trial was bound by memory, so each further pass over
a buffer costs. We wanted one pass to give all three, with a miss chance below 2^-40 for any error.

## What each option misses

`bench/sketches.py` tries four patterns of error on a 32 × 32 matrix, with 4,000 keys each. Misses:

| check | one bit 31 | two of bit 31 | cancelling rectangle | mirror swap |
|---|---|---|---|---|
| row and column sums | 0 | 0 | 4,000 | 0 |
| `uᵀEv` modulo 2^32 | 3,001 | 3,012 | 84 | 51 |
| the same with odd keys | 0 | 4,000 | 252 | 64 |
| `vᵀEv` modulo 2^61 - 1 | 0 | 0 | 0 | 4,000 |
| **`uᵀEv` modulo 2^61 - 1** | 0 | 0 | 0 | 0 |

Odd keys, the obvious repair for arithmetic modulo 2^32, turn a likely miss into a certain one. The fourth row
is a trap of its own: with one key for every side of length `width`, the weight gradient's check is
`vᵀEv`. So each layer's input has a key of its own, a stretch of the key that runs down the parameters'
rows. That also makes a gradient's checksum the sum of the values that its checks predict.

## How fast each reads

One core, one tile of 256 KiB in cache, on a Xeon with AVX-512:

| pass | GB/s | gives |
|---|---|---|
| XXH3-128 | 46.5 | a fingerprint only |
| **native sketch**, two 22-bit limbs | 23.9 | all three |
| float64 product through the BLAS, three limbs | 6.2 | all three, but needs another pass to reject fractions |
| CRC-32 (zlib) | 4.1 | a fingerprint only |
| NumPy int64 product | 3.7 | a sum that wraps modulo 2^64 |
| SHA-256 | 1.4 | a fingerprint only |

XXH3 is faster, but the check needs the sketch anyway, so hashing the bytes as well would add half again.
The fingerprint is therefore a hash of the sketches. It has 43 bits of strength against a wrong buffer, not 128.

## What went wrong

- **-0.0 passed.** The kernel converted each float to an integer and back, and compared the bits. Under
  `-fno-trapping-math`, GCC made that one truncation, which keeps the sign of zero. Flipping bit 31 in every
  buffer found it at once. It came back in the trainer's accumulation, where adding `+0.0f` did not help
  either. The plain loops now test for that bit pattern.
- **A slip in the check reached the fingerprint.** A flipped "malformed" flag in the sketch of the
  accumulated gradient left a record in the fingerprint, though the second look passed. A chip with right
  results would have differed from its witnesses. Injecting into the checks' own results found it.
- **A flipped zero opened a gate,** and the product that was to show it [rounded it away](after-the-last-use.md).
- **Built by Zig's compiler, the kernels were seven times slower.** `__builtin_cpu_supports` found no
  features there, so the plain loops ran. We now read `cpuid`.

The sketch sees only a float's integer part. Two chips with different wrong fractions in one buffer would
then share a fingerprint, and without the self-check they could pass for two agreeing witnesses. So a
malformed tile's raw bytes are hashed in.

## The update is not in place

The plan was to update the weights in place, and undo that by adding the momentum back. But the undo would
use the very values that a faulty update had written. The next state instead goes into two buffers that are
dead by then, the weights as used and the gradient, so it takes no memory and the old state is never
touched. In a trial loop over 33 million parameters, that took 50 ms, against 45 ms with the weights in place
and 26 ms with both in place.
