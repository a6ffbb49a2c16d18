# Making the checks cheap

We aimed for checks and fingerprints under 1% of a step. **We got from 8.3% to between 3.2% and 3.8%.**

The measure is `bench/account.py`: one process with the shape of `scenarios/overhead.toml` (width 4,096, 2 layers,
4 micro-batches of 1,024 rows), with audited and unaudited steps in turn. It leaves out the exchange, the
tally and sampled replays. The products are the same calls on both sides, and their medians differed by up
to 8% on our shared machine, so the figure is the added time outside products, over the unaudited step.
Other jobs were running throughout; a difference under half a point between two rows is within the noise.

| commit | change | added ms | of the step |
|---|---|---|---|
| 776bcbe | plain C loops, on tiles in cache | 399 | 8.3% |
| c5344df | vector sketch; projections in 16 bits with VNNI; prefetch the next tile | 284 | 5.4% |
| 34a00d3 | the same without prefetching | 241 | 4.3% |
| 485bd9d, 74ff7e5 | check the accumulated gradient once; find each buffer's address once | 152 | 3.2% |
| d625a9b | a faster baseline (activations in place), on a busier machine | 200 | 3.8% |

## Where it goes

Milliseconds a step, of about 4,800:

| part | first | at 74ff7e5 | MB read, first and then |
|---|---|---|---|
| sketches of float32 | 107 | 13 | 806, 269 |
| sketches of int32 | 93 | 38 | 806 |
| projections | 84 | 21 | 403 |
| elementwise relations | 22 | 20 | 805 |
| the update's relation | 19 | 16 | 537 |
| the update not being in place | 24 | 23 | |
| the trainer's other kernels, cut into tiles | 24 | 12 | |
| Python and the rest | 21 | 12 | |

The checks read 2.8 GB a step, at 20 to 40 GB/s. Only the total's 134 MB comes from memory. A cold sketch reads
12 GB/s, so one cold read of each buffer (1.5 GB) would take 120 ms before any relation was checked.

## What failed

- **Prefetching.** We guessed that the checks could hide in the trainer's waits for memory, by fetching the next
  tile while reading this one. It made them slower. In a trial loop over four micro-batches' gradients,
  accumulating took 68 ms and a sketch in cache 21 ms. One after the other took 92 ms, and five patterns of
  prefetching 89 to 130 ms. Even fusing both into one loop took 79 to 93 ms. On this core, the waits hide little.
- **Not reading beat reading faster.** That same sketch was the largest item, and it is gone: the
  projections already predict each micro-batch's sketch, so only the sum is read. The price is that a wrong
  weight gradient is disputed as a whole gradient, whose replay is four times as long as a micro-batch's.
- **Other tile sizes.** A step with its products stubbed out, with tiles of 32K, 64K, 96K, 128K and 256K elements, and with no
  tiles: 431, 385, 389, 424, 434 and 450 ms. Small tiles pay for Python, and large ones leave the cache.
- **Clearing the update's outputs first**, so that they need not be fetched: 50 ms, as before. Streaming
  stores took 30 ms, but the checks would then read from memory, or check a copy and not what was stored.

## Eight workers told another story

One process hides two costs: eight share the memory's bandwidth, and all wait at a tally for the slowest.
We timed each phase in eight pinned workers at width 4,096, with tiny micro-batches so that only the cost
per step remained. These are means over 23 steps, in ms, from two runs each on a busy machine.

| | update | wait at the second tally | total's sketch and first tally |
|---|---|---|---|
| audit off | 58, 70 | | |
| with the update's relation and a sketch of the old momentum (d625a9b; one run) | 147 | 44 | 27 |
| **without those two** | 111, 103 | 35, 28 | 27, 26 |
| and with the weights updated in place, to be undone on an alarm | 95, 90 | 25, 26 | 26, 25 |

Those two checks cost 50 ms, or 0.8% of a step, where one process had said 22. They were also redundant:
every other replica replays the whole update, and the vote compares the results. They are gone. What we
gave up is an error that every chip of the job makes alike, in the same step, and that keeps
`next weights + next momentum = weights`.

Updating in place may save 15 ms more, which one process could not show at all (53 to 60 ms added, against 45 to 65). But the
last voted state would then exist only as something to be computed back, on the chips under suspicion.
We kept the spare copy.

## What is left

One tally in place of two would save about 20 ms, and needs a third spare buffer.
Fusing the three passes of an elementwise check would save about a seventh of
their instructions, by count; we did not build it.

## The baseline, and other shapes

At 74ff7e5 the unaudited step made 147 GFLOP/s, beside 151 for a bare OpenBLAS sgemm on that core, and was 95%
products. A plain float32 step of the same shape, with NumPy's elementwise operations, was within about 1% of it,
either way, at every width. Peak memory was 1,066 MiB with the checks and 1,016 MiB without.

| width, with 1,024 rows | 512 | 1,024 | 2,048 | 4,096 | 8,192 |
|---|---|---|---|---|---|
| checks and fingerprints, at d625a9b | 14.3% | 8.5% | 5.9% | 3.8% | 3.0% |

The default tiny model takes 1.2 ms a step with the checks and 0.3 ms without, nearly all of it Python.

oneDNN's int8 product (`--int8`) made 520 to 550 GOP/s. With such products and nothing else changed, the same
checks would add 10% to 13%. That is an estimate: an int8 trainer would also keep its operands in a quarter
of the bytes, and we have not built one.
