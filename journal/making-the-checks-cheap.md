# Making the checks cheap

We aimed for checks and fingerprints under 1% of a step. **We got from 8.3% to between 3.2% and 3.8%,** and in
[a second round](#the-second-round) to about 2%. Measurements (`docs/measurements.md` at 9d861bf) has the whole audit's cost.
[A fourth round](one-pass-after-the-micro-batch.md) replaced much of what follows.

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
We kept the spare copy, and [later made it cheap](#the-second-round).

## The second round

Whole runs could not resolve any of this, so we first built a benchmark that can (`docs/measurements.md` at 9d861bf).
It read 4.65% at 4778dfb (one round), where adding up the parts had said 3.7%. **Our sum was too low:** it had left out the
service, and parts timed in one process do not fight for memory. Times below are on a Xeon, with other jobs running.

| commit | change | ms a step, before and after |
|---|---|---|
| f3f3ae4 | one tally a step | 4.65% to 4.03% of the step, one round each |
| 17b9ef2 | relation, source's sketch and projections in one pass | all checks: 90 to 65 |
| cfcd1a9 | update in place, and stream the old state aside | the update, beyond the baseline's: 23 to 38, then 0 to 5 |
| d7e0a59 | fetch the next tile in that one pass | the activations' kernels and their checks: 54 to 47 |
| 9e5bfcf | idle nodes wake half as often | processor time of a node: 42 to 27 ms a second |

**One tally.** The update now comes before the tally, and takes the total's checksum while it has the total in cache. We had
thought that this needed a third spare buffer. It does not: a micro-batch's gradient is dead by then. The price is in the
inquest, which now meets a wrong total and a wrong update in one step. Dropping the early update would have been simpler,
but a one-off fault in it would then never be named. So replicas vote among those that had the same total.

**One pass.** We had counted a seventh fewer instructions, and got a quarter less time: in cache, 31 µs a tile became 22.
Two calls from Python for each tile went too.

**Streaming the old state, not the new.** Storing into a cold buffer first fetches it. We had tried streaming the *next*
state past the cache, which the checks must then read from memory. The other way round is nearly free, since nothing reads
the old state on a sound step. For the update's loop alone, in ms:

| in place | into spare buffers | those cleared first | those prefetched | **in place, old values streamed** | the same, 16 bytes at a time | the same, in a pass of its own |
|---|---|---|---|---|---|---|
| 35 | 58 | 62 | 52 | **40** | 42 against 29 | 53 against 29 |

The copy is not checked when it is made. Whoever uses it holds it to the state's fingerprint first, the injector can hit it,
and `test_a_damaged_copy_of_the_old_state_is_never_trusted` does.

**And it lost on Zen 3.** We had timed it on one processor. Against the baseline on Zen 3, which has only AVX2, the audited update added
200 ms a step where it had added 65, and the whole audit was no cheaper than before. AVX2 now copies instead (063ae3b), which adds 90.

**Prefetching works only under enough arithmetic.** In the fused pass it hides 8 ms. In the plain sketch it still loses:
the update with its checks went from 66 to 77 ms. Fetching the result's next tile as well as the source's gave nothing more.

**The idle service.** An audited worker was preempted 1,600 times a step, and an unaudited one 110 times. Each idle node woke
1,080 times a second, and 80% of its time was Go's scheduler. Three of them took 1.6% of the 8 cores. Polling the leader
every 250 ms while all is well, and raft's heartbeat at 100 ms with the same election timeout, halved the wakings. With
`GOMAXPROCS=1` it would be 19 ms a second, but a node must also serve 131,072 chips.

**One step back.** Two chips of a host flipped the same bit of their gradients after claiming them, in opposite directions.
The total was exactly right, and neither was named. So each worker now reads its gradient again after the exchange. That
costs 12 ms, and we kept it.

Together, on four Zen 5 machines: 4.5% at the baseline, and **3.6%** at 9d6b864.

## The third round

We timed trial loops in C on each processor, alone and eight at once, before changing anything. They were never part of the
repository. Eight at once on Zen are bound by memory: on Zen 5 the update took 48 ms, and 49 with its three sketches.

**Zen 3 can stream, but not line by line.** We had blamed AVX2's half lines. It was the switching between two buffers after
every line. Eight workers at once, in ms, with the sketches:

| | nothing kept | spare buffers | copied first | streamed by the line | **by 16 lines** | by the row | momentum only |
|---|---|---|---|---|---|---|---|
| Zen 3 | 109 | 160 | 186 | 233 | **127** | 139 | 119 |
| Zen 5 | 49 | 69 | 69 | 72 | 70 | 68 | 61 |

So AVX2 streams in bursts (a23d2db). Keeping only the momentum would do, as the old weights are the sum of the next weights and
momentum. But a faulty update would then destroy the old state on its chip, for 8 ms.

**The fused pass did not fit the registers.** Eight rows need 29 vectors of sums, and AVX2 has 16. Their lines also fall in
one set of the cache. It now takes two rows at a time, or four with AVX-512, and the left projection from a scratch copy (d9ce0a8).
For 134 MB on Zen 3, the trainer's loop and the check went from 33, 41 and 54 ms (cast, ReLU, gate) to 24, 26 and 33.
With products stubbed out, a step's checks went from 98 to 81 ms on Zen 3, and from 41 to 37 on Zen 5. One noisy run on a Xeon was 10 ms worse.

**The idle service, again** (4189e28). Processor time of a node on a Xeon, in ms a second, each change on top of the last:

| before | its loops poll together | the leader surveys only when asked | **etcd commits each second** | heartbeats of 160 ms | `GOMAXPROCS=1` |
|---|---|---|---|---|---|
| 25 | 22 | 21 | **18** | 15 | 10 |

We stopped at the bold one. Slower heartbeats leave a stalled leader less slack, and gained nothing on busy cores. There, one thread
with a timer slack of 1 ms halved the rest, since most wakings are Go's own. Both would cost a loaded node its speed, to flatter a
benchmark that puts the service on the trainers' cores.

**What gained nothing:** fetching the result's or the gate's next tile (better on the Xeon, worse on Zen 5), prefetching in the
update, and tiles of half the size.

**Not built.** Hiding the tally behind the next step needs the two buffers that hold the old state. Activations in place would
lose the products that the second look reads. A replay without its weight gradients would be 40% cheaper, but would no longer guard
the prediction that stands in for them.

**What came of it.** On Zen 3 the whole audit reads 3.7%, beside the baseline's 4.5%. On Zen 5 it reads 3.5%, or 3.8% over all nine rounds, where
9d6b864 had read 3.6%: **no gain that we can show.** The machines were 30% faster this time, and the costs are nearly fixed. No part is now
more than a third of the whole, so 2% needs several of the things that we did not build.

**A wrong answer first.** A chip whose update and whose checksum of the total were both wrong raised an alarm about inputs that no
replica had. If a peer was then lost, it was never named; if not, that case stayed open for good. A failed update now takes the checksum again (5d15fcd).

## What is left

As of the second round, on the Xeon. Measurements (`docs/measurements.md` at 9d861bf) has the newest figures.

| | ms of about 4,700 | why it stays |
|---|---|---|
| the sampled replay | 29 | A thinner sample would be a weaker guard, and not a faster one. With 50-step windows and 8 micro-batches it is 0.25% |
| five sketches of 134 MB: the gradient twice, the total, the next weights and momentum | 35 | Each runs at 70% or more of the multiplier's or the memory's limit |
| the fused passes and other projections | 30 | |
| waiting at the tally | 23 | Not waiting needs two more buffers, or 25% more memory |
| Python; products kept beside their activations | 16 | The second look after a failed check reads those products |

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
