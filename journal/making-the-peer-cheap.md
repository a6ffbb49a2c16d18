# Making the peer cheaper

**Problem.** With a peer, an int8 Llama of width 4,096 took three times as long as without. The limit is +35%. A tiny job took
0.3 s a step, against 0.04 s unaudited, which made fault campaigns slow. We sampled the training thread's stack (`bench/screen/parts.py`).

**Result.** The median step fell from 25.9 to 20.0 s, against 8.7 s unaudited, and the best from 22.0 to 14.4 s. That is still a miss.
It is also only for DDP: the few runs under FSDP2, which did not take turns, showed no gain.
`docs/int8.md` at 9d861bf has the parts. The machine was shared and overloaded, so the single figures below show only what is large.

## The floor

The peer must redo all but the products. That is 2.5 to 3.6 s of such a step, about half of it attention, so this design cannot
reach +35% at this width. Everything else is passes over memory. On one core a gigabyte took:

| pass | seconds |
|---|---|
| fingerprint | 0.07 |
| fill, or copy | 0.12, or 0.17 |
| first touch of new memory, with huge pages | 0.2, and up to 2.4 in this virtual machine |
| TCP over loopback, both ends | 0.8 |
| HMAC-SHA256, at each end | 0.75 |

## What we kept

| change | why it is sound | seconds of a step |
|---|---|---|
| Large buffers are used again (`peer/buffers.py`) | They hold garbage, as new ones do | copying products: 1.6 to 0.2 |
| A large job's peer takes its inputs' fingerprints from its table | Its outputs are compared anyway. Without a spare copy, noticing damage early could only stop the job | 1.0 to 0.2 |
| A compiled kernel zeroes its new buffers inside the call, and a product's are not zeroed | Witnesses run the same call, so what a buffer held is no input | the peer's copies: 0.6 to 0.2 |
| The peer fills a new buffer only if the job does not overwrite it | Otherwise the two chips would differ | not timed alone |
| Pointwise calls are not cut into parts | The bits are the same | 0.3, spent on sending their unwritten outputs to the peer |
| The all-gather of an ordered sum writes into its target, and a message is hashed once | The same comparisons | sums: 3.4 to 1.7, with the rows above |
| A receiver wakes for each megabyte (`SO_RCVLOWAT`) | | 0.79 to 0.64 processor seconds a gigabyte |
| The tape numbers its layouts and signatures, and carries small values itself | The peer still computes each work number | a tiny step: 0.31 to 0.21 |

With the cheaper calls and the single Adam call that the screen got at the same time, a tiny step takes 0.15 to 0.23 s, where it took
0.25 to 0.32 s. We had wanted half. Most of the rest is the Python that both chips run for every call.

## What we did not keep

| option | why not |
|---|---|
| The audited chip skips its inputs too, or fingerprints only what leaves the step | A flip at rest that rounding hides would go unnoticed, and a transient one is gone in a second run. The chip would not be named at its first fault. Not built |
| Treat every kernel output as overwritten | A kernel may write part of a buffer. Two witnesses with the same garbage could then outvote a healthy chip. Not built |
| Drop the mirror's buffers after each step, to save memory | Under FSDP2 its allocations and fetches then took 3.7 s |
| Have the C library keep all freed memory (`MALLOC_MMAP_MAX_=0`) | 22.7 to 19.1 s, but the unaudited job gained too, and memory grew from 10.3 to 13.2 GB. It is the user's setting |
| `vmsplice` for products | 0.63 processor seconds a gigabyte, no better than waking less often |
| Send messages unsigned | About 0.3 s, but a forger could then turn a peer against a healthy chip |
| Keep a reference to a product instead of a copy | The copy is now 0.2 s, and a reference would delay the peer's freeing of its own |

## Wrong guesses

- **"Zeroing costs 3.6 s."** Most of that was page faults, which the unaudited job pays inside its kernels. They remain on the audited chip.
- **"An `out=` argument is overwritten whole."** PyTorch may shrink or enlarge it first. An independent review stopped healthy jobs that way.
  `test_peer.py` now has those habits.
- **"Reusing buffers is free."** A rank's peak rose from 10.5 to 11.6 GB, since the mirror's buffers now overlap the job's own.

## Rotation

Seeds 4 to 6, the next in order, gave +0.51%, +0.36% and -0.35% without it, and +0.01%, +0.32% and -0.57% with it. Over six seeds it gains
0.3% of loss. Its products are in float32, so the peer does them again: an audited step took 18.5 s instead of 14.5, and an unaudited one 9.1
instead of 8.4. It stays an option, so the default still misses the limit in one pair. `test_peer.py` runs it under a peer, with faults.

## Left

- A step's products are all held until it ends. Playing the tape in pieces would bound that memory, and might find them in the cache.
- Most products would fit in three bytes, and a faster MAC would help messages.
- Weights are still rounded for each micro-batch. The benchmark has only one.
