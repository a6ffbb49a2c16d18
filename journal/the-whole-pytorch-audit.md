# What the whole PyTorch audit costs

**The problem.** The screen alone was 4.7% at width 8,192, and nobody had timed it together with the prints, the
check of the sums, the tally and the samples. We guessed about 7.5%. It was **13.3%**: 12.2% on a sound step and 1.2%
for samples (the library of 4778dfb; bfloat16, DDP, 2,048 tokens a step on each of two ranks of three threads).
A first round of work brought it to about 6.5% on 4,096 tokens (we estimated 8% on 2,048), and
[a second](#the-second-round) to 4.9%.

## Measuring it

Two steps that do the same work differed by up to 13% on our shared machine, and one takes a minute. So
The benchmark, as it was at 8223030, gives two figures. One is whole steps by the clock, taking turns. The other puts a stopwatch
beneath the audit, and sets the time outside the job's own operators against the time inside them, in the same
step. It leaves the exchange out of the step, which counts against us. It cannot see what the audit does to the
job's caches, nor a wait for the slowest rank; the first figure can.

The earlier benchmarks of the screen had turned off the filling of fresh memory, which the audit demands. This one
leaves it on.

## Where it went

One core reads 11 GB/s, or 0.18 ns for a bfloat16, however it prefetches. A step of 2,048 tokens spends about
165 ns on each weight, so every pass over the weights costs 0.1% at best. Nanoseconds for each element:

| pass | before | after | what changed |
|---|---|---|---|
| the sums' check, sent and received | 1.52 + 0.69 | 0.30 + 0.30 | It widened each chunk and read it three times. Now it is `fold` |
| checksums of a transposed weight | 0.73 | 0.26 | Inductor read 64 rows at once, too many for the prefetcher. `fold` reads 8 |
| checksums of a weight | 0.34 | 0.27 | `fold` |
| norms of A's rows | 0.48 | in the cache | taken from the block that was just widened |
| a print | 0.27, on one thread | 0.27, shared among the job's threads | hashed in pieces of 4 MiB |

The first three, and the comparison of C, turned out to be one operation: add up tiles of 64 values, and their
sizes. That is `folds.py`, with 90 lines of C for a CPU and tensor code for the rest (8d3d2d3). We had preferred
Inductor to any kernel by hand; one kernel with four uses changed that. Products went from 2.7% to 1.9%, of which
about 1% is the checksums' own product, a 64th of the job's.

Our guess had assumed one thread. Prints are six passes a step under DDP, and they ran on one
thread while the job used three.

The update of a shard never ran its two dearest checks fused, because Adam's step size was a constant of the
kernel and changes in every step. Numbers are now passed as tensors.

## What failed

**Huge pages.** Most of a large copy's cost is page faults, so we asked for huge pages (8d3d2d3), and a copy went
from 1.36 to 0.51 ns. Twenty minutes later, with the machine's memory in heavy use, the same 256 MiB copy took 1.1 to
5.8 s on huge pages and 0.3 to 0.4 s on small ones. The screen now uses a few buffers again and again (f87aebf).

**The rewrite opened a hole.** With a bias, a value flipped to 2e38 made its own tolerance infinite, and passed.
It was found and closed within the quarter hour (e26f2ed).

**The stopwatch flattered us.** It reads one thread's processor time, and once prints and folds ran on a pool, that
thread slept through them. For half an hour a sound step seemed to cost 3.7 to 4.3%, while the clock said 6 to 7%. The
caller now takes its share of the work (62bcefd), and the stopwatch says 5.6%.

**The size of the block** in which A is widened hardly matters: seven sizes from 0.5 to 8 MiB were within 20% on one
thread. On four threads the noise hid any order.

## What we kept, and what we added

Printing the optimizer's state only now and then would save 0.15% at 4,096 tokens. But a wrong moment would show
steps later, when the update that made it can no longer be heard. Taking a print and a fold in one read would save
about 0.1%, and tie together two checks that are better apart. We built neither.

The benchmark also showed that the screen covered 80% of a DDP step's values, not 98%. DDP scales each gradient into
its bucket with an operator that we did not check, so a flip there reached every replica unseen. It is checked now,
for about 0.2%. FSDP2's copies to and from its buffers came later.

Checking attention costs as much as attention, so one call in four was a fixed share only at a fixed length. The
share now falls beyond 1,024 tokens a sequence.

To fit in 5% the default would have to check attention and take samples half as often (0.5%), and skip well over
half of the elementwise checks (1.4% for all of them). It would then catch under half of the flips outside products,
so we kept the coverage and reported the miss.

## The second round

That last reckoning was too gloomy, and partly estimated. Timed again, the same code took 5.6, 5.1 and 4.7% for a step without
attention's check or a sample, on five threads a rank. It is now 4.4% on four. The machine's other load moves these by half a point.

| change | what we measured |
|---|---|
| `wide.c` multiplies A by the checksums, and widens A as it goes (9dfeed1) | 110 to 131 GFLOP/s a core on five threads for four shapes of five, and 71 for the smallest. PyTorch's operators on blocks got 41 to 106. In a step products fell from 2.1–2.7% to 1.8%; we had hoped for 1.2% |
| An output that equals the true value, rounded, passes without its tolerance being worked out (b4ca3c3) | float32 `mul` by a row: 1.39 to 0.86 ns a value; a square: 1.53 to 0.85; a copy: 0.51 to 0.42. For a bfloat16 `mul` a simpler test saved only 8%, so we left it |
| Each rank folds only its part of an all-reduce's result, since prints show that all got the same (2726747) | Not timed by itself. It is half a pass on two ranks |
| Attention is checked once in 16 calls, not 4 (81914fe) | 0.37 points saved; flips caught outside products fell from 95.7 to 94.5% |

Attention is the worst buy: all of it costs 2.0% and covers 5% of the flips outside products, while the other operators cost 1.6% and
cover the rest. We did not check large tensors less often than small ones. Flips are counted on a small model, so the
table would no longer have described the job that the cost is measured on.

**What did not help.** Smaller bands in `wide.c`, so that threads wait less for each other: 128 to 1,024 rows were within the noise, or worse.
By the profile, taking a weight's checksums for both passes in one read would save 0.06%, as they run in different directions, so we did not build it.
Tiles of 128 would save about 0.45% and lose a bit of 16, which leaves too little over `sdcguard`.

**The sample cost more than we thought**: 0.21 of a step, where a ninth of the operators is replayed. Its stretches took from nothing to
over half a step, so the benchmark now spreads nine evenly. We had reckoned on 0.25% when we chose the default, and 0.42% took the slack.
The next things to give up are half of each sample (0.2 points), or a tenth of the other operators (0.16, and the goal of 90%).

**FSDP2's copies are screened** (4f50a45), piece by piece. The first version passed its tests and left 19% of a real step's values unchecked, because
the newer PyTorch scatters through an operator of another name. The test now flips a bit in a real job.

**FSDP2's doubled update is no cheaper.** At width 2,048 it took about 21 ns for each element of a shard: 3 to copy, 9 to play, and 9 to screen.
The screen is all that sees a chip repeat its error, and the copies are the evidence, so we kept both. On two ranks FSDP2 costs 11%.

## What is not known

We asked for a GPU every ten minutes or so, in both rounds, and got none. Its prints and folds are now fused, but have only
been traced with fake tensors. All the audit's cost is memory traffic, so the share rises with the speed of the
products: on a CPU with AMX, or on a GPU, expect several times these figures.
