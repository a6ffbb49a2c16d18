# An idle service and a rarer sample

**The problem.** The headline had not been timed since the checks were rewritten. At 9d861bf it was 4.5% ± 0.3 on Zen 5, and the largest part was no check:
three nodes and four agents used 66 ms of each core for each step of 4.8 s. We aimed for 2%, with a limit of 3% for the mean of six rounds and 4% for the worst.

**What came of it: 3.6% ± 0.9 at 9c14e1e, and 4.5% at worst, beside 4.8% ± 1.2 for 9d861bf. Both limits are missed, and the goal by far.** Before the last change, a29a694 gave 3.1% ± 1.0
beside 4.5%, on machines that ran the step a quarter faster, and three rounds just before it gave 3.8%. With 24 workers at width 512 we aimed for 12%, and gained nothing. [The results](../docs/results.md#training-time-added) have every round.

## The idle service

An idle Go process spends its time in the scheduler. Each timer wakes several threads, and the runtime's monitor naps 20 µs at a time until they sleep again. So:

- A node runs Go code on one core until it uses a quarter of one, and then on all within half a second. An agent always uses one. `GOMAXPROCS` overrides both.
- Timers may fire 1 ms late.
- Raft's heartbeat is 200 ms and was 100. A silent leader is replaced after 1 to 1.8 s, where it was 0.8 to 1.6. A dead one is still noticed at once.
- Polls that only back up a notification run once a second and not four or ten times, and followers do not watch for silent runs.
- A checkpoint's files are read again at no more than 4 MiB a second. Rot that changes no metadata shows after 64 s in a checkpoint of 256 MiB. A job still verifies what it loads.

Processor time in ms a second, with no job, on busy Zen 5 cores. The second pair of columns is for processes that are frozen for 0.2 s of every 0.4, as in `make bench`:

| | a node | an agent | a node, by turns | an agent, by turns |
|---|---|---|---|---|
| 9d861bf | 15 | 1.2 | 23 | 3.9 |
| **now** | **3.5** | **0.2** | 8.7 | 1.8 |
| now, with `GOMAXPROCS=1` from the start | 3.4 | 0.2 | 7.9 | 1.4 |

So two thirds of what the benchmark still charges for the service, or 0.3 points, comes from freezing it: each signal wakes every thread, and timers run on. We left that in the figure.

[We had refused](making-the-checks-cheap.md#the-third-round) the single core, as it would slow a loaded node. Following the load answers that. At 32,768 chips, two runs each in turn
served 80,000 and 71,000 chips a core before, and 109,000 and 164,000 now. We did not run the largest drills again.

**Two slower polls were taken back** in review, after the table was measured. The search for a damaged stream head bounds how long a node can answer from behind, so it stays at four a second.
And etcd looks for lagging watches every second, not every five.

## The sample

While exact checks verify every step, a sample only guards the checks. It now comes once in 199 steps, within the design's 200, at a phase drawn with the run's key. The period is prime, so that it does not keep missing
a fault that has a period. A job that is not `clean`, or that sets `replay_share`, samples as before. A first version thinned the sample whenever the lineage was clean, which it also is before the
first step of a job with no self-check. Now the last step's checks must have been exact too.

The price: a chip that errs only when it replays others, or whose check hides its own error, is found up to 199 steps later, and a checkpoint may have no sample since the one before it.

Most runs of 40 steps now hold no sample, so `make bench` charges the missing share, at a quarter of a step for each. That is 0.13 points.

## What lost

Both were built and dropped, and the second came back in another form. Added ms of a worker's processor time a step, at width 4,096 on three Zen 5 machines:

| | the exchange and the gradient's second reading | the update |
|---|---|---|
| **a29a694** | **21, 22, 21** | **35, 41, 36** |
| reading messages and the gradient in the exchange, 256 KiB at a time† | 107, 98, 77 | |
| the same, 1 MiB at a time; 4 MiB; with no limit | 49; 28; 20 | |
| working out the old weights from the next state, and not copying them | | 29, 26, 23 |

† With 1,024 rows and 10 steps; the others had 32 rows and 30 steps.

- **Wrong guess: that reading in cache would save 15 ms.** Short sends and receives cost more than the cold reading did, and long ones are no longer in cache. It also needed the exchange to ask the injector
  whether a message was about to be damaged, so the tests of that fault would have run a path of their own.
- **Not copying the old weights** saves about 10 ms, or 0.2 points. We dropped it at first, because a faulty update would destroy the last voted state on its chip.

With both, 24 workers at width 512 lost 20% (18 to 24 in four rounds on Zen 3), beside 22% (18 to 27) without.

## Casting while waiting at the tally

Since c51f060 a worker that is early at the tally begins to cast the next step's weights. That needs the buffer which held the old weights, so **they are no longer copied.**
The update keeps one tile of them, and checks that the next weights and momentum add up to it. It saves a tile that does not. To discard a step, it adds the two again and puts those tiles back.
The price: a next state that rots at the tally now takes the old one with it, on that chip. A worker with an injected fault does not cast ahead, so `make bitflips` is what attacks that path.

**We could not show a gain.** 9c14e1e is 1.2 points below 9d861bf, and a29a694 was 1.4 below. The two were not timed in turn, and six rounds cannot resolve half a point.
The gradient's share fell, as the cast left it, and the tally's rose. The update costs as much as it did at 9d861bf, so the 10 ms did not appear.

## Why not 2%

Means of six rounds, in ms added. The parts overlap. Only the two columns of a pair are from the same machines:

| | 9d861bf | a29a694 | 9d861bf | 9c14e1e |
|---|---|---|---|---|
| service and agents, for each core | 66 | 32 | 108 | 53 |
| the sample, and slower products | 37 | 6 | 40 | 13 |
| the gradient's checks | 52 | 51 | 72 | 38 |
| the update's checks, and keeping the old state | 37 | 36 | 50 | 52 |
| at the tally, which at 9c14e1e includes some casting | 26 | 26 | 32 | 46 |
| the messages' fingerprints, and the gradient's second reading | 22 | 24 | 34 | 34 |
| **the whole step** | **214** | **149** | **306** | **229** |
| 2% of the unaudited step | 96 | 98 | 128 | 127 |

The workers' own passes over memory take 124 ms, which is 2% with a free service and a free tally. Each is the only guard against some fault that a test injects.
At width 512 they are nearly all of the cost: 5 of the 8 ms.

**Not built: the tally riding on the next exchange.** It would save at most the wait there. The next gradient would be computed on a state that no vote has accepted, the old state and the exchange's messages would need
buffers of their own for a whole step, and every inquest would be about the step before. That is a new protocol, for half a point.
