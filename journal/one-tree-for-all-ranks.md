# One tree for all of the audit's messages

## The problem

A PyTorch job's audit had two ways to talk: a gloo group of its own for tallies and gathers, and the side channel for the rest.
Gloo connects every pair. Rank 0 sent 2.9, 20 and 145 MB to start 64, 128 and 256 ranks, which would be 0.55 TB at 4,096, with 33,000 sockets on a host.
The aim: what the audit adds to a rank grows with the logarithm of the job, and no rank takes in something from every other.

## What we chose

**The side channel's tree does the tallies too.** As it was, it would have been twice as slow as gloo: each round was a request, answered by a server thread that first had to get the interpreter's lock.
Now the first request of a stream subscribes, and the posting thread sends each later value itself. The value is still posted, so a damaged or cut connection is mended by asking again.

The median time at 4 ranks, in µs, in three alternating runs on a busy machine:

| | before | after |
|---|---|---|
| A tally of 10 fields | 2,677, 1,050, 1,233 (gloo) | 597, 612, 562 |
| Its processor time on rank 0 | 1,968, 1,031, 1,131 | 440, 430, 423 |
| A round of the side channel | 3,702, 2,348, 2,170 (requests) | 479, 487, 488 |

**Each branch is a range of ranks.** In the old heap order, rank 1's children were 9 to 16, so nearly every edge left its host, and items were joined out of order.

**Neighbours find each other in the job's store.** A collective on the job's group would make NCCL build a communicator of all ranks, which many jobs never need.
A store can outlive a launch, so a key may be stale. A counter does not help, since a launch can die when only some ranks have counted, and polling would load the store.
So each rank draws a name, publishes it, and writes to the name that it finds for its neighbour. The later of the two always finds the right one.

**A frozen rank gets the job's timeout, and a busy one gets more.** The audit waits `deadline_s` beyond the job's longest timeout, because its own work takes time. So a rank that never woke cost 900 s where NCCL alone costs 600.
Simply to wait less would end jobs whose rank 0 is asking the service. Now a rank that has waited 2 s shakes hands with the other's server thread, and gives up if that takes as long as the job's timeout.
A rank that loses a neighbour closes its channel, so the loss reaches everyone at once. A forked child closes the sockets that it inherits, or a data loader would hide its rank's death.

Following the bottleneck through the phases found these:

| was | is |
|---|---|
| Every rank ran `replayaudit doctor` and tried to start an agent | The first rank of each host does |
| Three gathers paired the replicas, and one followed unlike known answers | Ranks with the same value travel as ranges |
| In a vote, every rank fetched from each of 16 panel members | Eight do, and pass it down a tree |
| Each host hashed every chip, to report 1,024 of them | It hashes its own part |
| Every rank decoded every chip to find a convicted one | It decodes that one |
| Every rank read all of rank 0's step logs for advice | Rank 0 alone gives it |

The tree alone ran on 512 forked ranks. Its busiest rank held 19 sockets and received 945 bytes for a tally, just as on 128. Whole jobs ran on 32 and 128, which was all that a shared machine had time for.
In the restart on 128, the busiest rank received about 65 kB a second more than in the other jobs. We have not found out why.

## The roofline

The tree has a depth of 4 at 4,096 ranks, and of 6 at 131,072. A round crosses it twice. We assume 25 µs a hop and 1 GB/s of HMAC and TCP on one core.
A message costs a rank about 70 µs here, where system calls are dear. On the way down, a rank's last child waits for eight sends; on the way up, for as many receives at worst. So a level takes up to 1.2 ms, against the network's 0.05.
**These are predictions.**

| phase | what bounds it | 4,096 ranks | 131,072 |
|---|---|---|---|
| A tally | Two hops for each level | 0.2 ms; ours 5 ms | 0.3 ms; ours 7 ms |
| The start: meeting | About 20 requests from each rank to one store, at 100,000 a second | 0.8 s | 26 s |
| The start: the roster | 110 bytes a rank, sent eight times at each level | 0.45 MB, 0.03 s | 14 MB, 1.1 s |
| The start: the rest | 35 rounds, and one command on each host | 0.2 s and the command | 0.25 s and the command |
| A sample | A second run of the step; a few fetches and about 10 rounds | a step and 0.05 s | a step and 0.07 s |
| A checkpoint | The storage; about 15 rounds, and 63 fetches by one rank in 64 | 0.2 s besides | 0.25 s besides |
| An inquest | The replays; about 30 rounds, and a search of the roster | 0.15 s besides | 0.4 s besides |
| A restart | A start, and 30 small files that every rank reads | 120,000 reads | 4 million |

## What still grows with the job

- **Every rank takes in the whole roster,** once at the start. Looking chips up on demand needs a directory without a busiest rank, and one that works while ranks are dying. For 0.45 MB we did not build it.
- Each rank keeps lists of its replicas, and rank 0 lists all chips for the run's folder.
- The store serves every rank. At 131,072 that is the wall. The first rank of each host could meet for the others.
- Every rank reads the run's key, secret and manifest itself.
- A rank that dies before the meeting is noticed only by the launcher or the deadline, as it was when a gloo group formed.

## Why the stand-in cost 5.6 to 7.8% on 64 machines

The file cannot show that it did. Pairing the 40 steps of `cut-short.jsonl` gives 6.6% ± 7.3 (two standard errors). Those machines were among 256 that started at once:
an unaudited step took 15 to 16 s with a deviation of 1.7 to 3.6 s, against 8.4 and 0.5 in the full run, which gave 3.1% ± 2.6.

There is also a bias. Each run of 13 or 14 steps held one sampled step, where a real run has one in 199. Those three steps took 2.0, 3.2 and 4.1 s longer, and without them the rounds give 5.1, 6.7 and 4.8%.

We had guessed that the exchange lines the ranks up, so that the tally after it waits for nobody. That was wrong. In `machines.jsonl` a rank spends 1% of its time in tallies on 4 machines, 2 to 3% on 16, and 4.2% on 64.
That is 0.37 s a step, far more than messages take, so it is waiting for the slowest rank. It is more than the audit added in all, since an unaudited rank does part of that waiting in its next exchange.
Only [work that goes on meanwhile](reading-the-tally-late.md) removes the rest.

## Questions that only more machines can answer

1. Does a job of 4,096 ranks start within 15 s of an unaudited one? The store and the shared storage decide, and on one machine the ranks queue for cores instead.
2. How long does a tally take over four levels of a real network, and how much of it is waiting for the slowest update?
3. Is the stand-in under 5% on 64 quiet machines? To tell 3% from 5% takes about 300 paired steps.
4. Does a host that is cut off, and not just paused, get the job's whole timeout?
