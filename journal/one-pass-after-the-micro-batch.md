# One pass after the micro-batch

**The problem.** Checking [after the last use](after-the-last-use.md) had added a second reading of four buffers to every micro-batch. And on a small
model the checks were nearly all Python: each micro-batch built ten objects and made about thirty calls into C.

**What we chose.** A micro-batch's buffers all outlast it. So nothing is read while the trainer works: one call reads each buffer once, at the
end. That call is described once, and the description is kept for as long as the buffers and scales recur. The second readings are gone, and so are
the tiles in the forward and backward passes.

Figures are from one core of a Xeon (Sapphire Rapids) with other jobs running, unless they say otherwise. Differences under 10 ms at width 4,096 are
noise. Measurements (`docs/measurements.md` at 9d861bf) has the whole job's.

## Where the time went

`bench/account.py`, before any change. Added ms a step, at width 4,096, of 4,735:

| relations, in cache | float32 sketches, mostly second readings | int32 sketches | the batch's projections | activations not in place | the trainer's other kernels | Python |
|---|---|---|---|---|---|---|
| 49 | 37 | 30 | 8 | 38 | 11 | 13 |

Outside that account are the sampled replay (29), the messages' fingerprints (11), the gradient's second reading (10), the wait at the tally
(about 20), and the service and agents, which use 47 ms a second, or 0.6% of 8 cores.

## The first try was slower

One pass over seven cold buffers took 94 ms a step, where the readings that it replaced had taken about 60. It ran at 5 GB/s: the loop walks four rows of two or three
buffers at once, and the processor's prefetcher loses them at every page. The pass alone, cold, in ms a step:

| prefetching | width 4,096 | width 512, 1,024 rows |
|---|---|---|
| the source's next block, as before | 76 | 13.9 |
| none | 60 | 12.3 |
| the next block of the source and the result | 66 | 9.1 |
| the same in the order of memory, 8 or 4 rows ahead | 66, 58 | 8.1, 7.6 |
| 1 KiB ahead in each row | 49 | 10.3 |
| **1 KiB ahead, and on into the next rows** | **49** | **4.0**† |
| the same, 512 bytes or 2 KiB ahead, or only into the second-level cache | 50, 61, 61 | 3.9, 5.5, 3.8† |

† Within a step, where more is still in the last-level cache.

We had written that "prefetching works only under enough arithmetic". That was true of fetching a whole tile ahead. A short distance also helps the
plain sketch: the last reading of the weights as used went from 20 ms to 14.

**Activations past the cache.** The unaudited job overwrites a product with its activation. The audit keeps both, and a store into a cold buffer first
fetches it. Streaming stores remove that: the trainer's elementwise kernels took 26 ms more than the unaudited job's, and now between 8 less and 5 more. At width 512
they gained 1.8 ms and lost 3 in the products and the pass, so only results of 8 MiB or more are streamed.

With products stubbed out, all that the audit adds to a step went from 185 ms to between 123 and 134.

## Small models

Added µs a step in the model, with neither exchange nor tally. Means over a run, audited and unaudited steps in turn:

| width, rows | unaudited step | 8223030 | before these changes | kept descriptions | **and all the rest** |
|---|---|---|---|---|---|
| 32, 16 | 360 | 760 | 1,020 | 350 | **275** |
| 512, 16 | 5,300 | 2,640 | 3,690 | 2,640 | **2,340** |
| 512, 1,024 | 81,000 | 13,500 | 18,500 | 15,700 | **11,300** |

The rest is the prefetching, and small things: the update's description is kept too, small tensors are read together, the log of claims stays open, and the last stage of a
tally is one swap and not two trips. Only the checks keep their descriptions. The trainer builds its
operations afresh, audited or not.

**Wrong guess: that one process shows the cost.** In a job of 24 workers the same Python takes up to twice as long, as it runs once a step and finds the caches cold. Nothing
there is large any more. In µs of processor time: the tally's sockets 96 (351 at the root), its arithmetic 65, the messages' fingerprints 100, the cast 87, the update 115, four micro-batches 170,
the key guard 45, and the step's bookkeeping 200.

**Wrong guess: that width 512 is a matter of fixed costs.** With 16 rows, the checks' passes over the parameters take 1 ms, and with 1,024 rows those over the
activations take 4.4 and keeping the products 4.8. Python is under 1 ms in both. No change to Python can halve those.

What gained nothing at width 512: tiles of half the size, blocks four times as large, and not streaming the old weights.

## A check that we dropped by accident

Without the self-check (`audit = "replay"`), a fraction in a gradient fails the claim, because a malformed tile's flag was added into its sketch. We had taken that
for an accident, and masked the flag. A test of many faulty chips then failed on 20 of 30 keys, and on none before. The flag is back, with a test of its own.

That showed a weakness which is older. If many chips are faulty, none fails a check, and their claims take several batches, a case can rest on witnesses
that a later batch convicts. Its chip is then not named in that step. Nobody is wrongly named.

One thing did change in that mode. An activation or error that turned into *another integer* between its writing and its last use used to fail the claim at
once. Now it changes the fingerprint, like any other error there, and waits for a replay. With the self-check it fails at once, as before.

## On an idle machine

On 32 EPYC cores, 24 workers lose 75% at the default size, against 171% at 8223030. At width 512 they lose 23% against 23% with 16 rows, and **12% against 9%** with 1,024.
One process on the Xeon had promised a gain there. **We tuned on one processor again.** We did not run the commit just before these changes, so we cannot say whether the single pass lost on EPYC
or only failed to pay for the checks that were added after 8223030.

We also lost the headline. We planned for steps of 5 to 9 s, and ran four rounds at once. None ended within 860 s, and we saw that only after three tries. Run one round first.

## Why not 2%

What is left at width 4,096, in ms of about 4,700. Two percent would be 94.

| | ms | why it stays |
|---|---|---|
| the pass after each micro-batch | 50 | 470 MB at the speed of memory |
| the cast, and the last reading of its result | 31 | |
| the update's four sketches, and the sum's | 25 | the multiplier's limit |
| the trainer's kernels and Python | 25 | |
| the sampled replay | 29 | A thinner sample would be a weaker guard |
| the service and agents | 28 | Mostly raft's heartbeats. `GOMAXPROCS=1` saved 3 ms a second of 40. In production they have machines of their own |
| the messages' fingerprints, and the gradient's second reading | 21 | |
| the wait at the tally | 20 | Not waiting needs two more buffers |

**Not built,** with our estimates:

- Fingerprinting each piece of a message as it arrives, in cache: 3.4 ms against 12.9 for 134 MB.
- Sketching each product in cache, and reading only the results cold: about 15 ms. It needs the tiles back, and a second design for small models.
- Activations in place, with the product's tile copied aside: nothing at width 4,096, but about 4 ms of 11 at 512. A failed check could then not be run again, so a slip
  in the check would stop the job.
