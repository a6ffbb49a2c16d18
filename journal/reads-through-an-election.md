# Reads through an election

**The problem.** In the ceiling, the slowest 1% of reads took 63 ms on a shared machine and 739 ms on separate ones,
against a limit of 50. We blamed the election after the leader's death. That was one cause of three.

All hosts are synthetic, and each figure is from one run. "The quiet machine" has 32 cores and nothing else
to do. "Separate machines" are five nodes of 8 cores and two generators, virtual, on a tunnelled network.
"Short" is the ceiling cut to 70 steps, with the death at step 30. It lasts 105 s and not 340, so an election weighs three times as much.

## 1. The figure flattered us

Reads that went to the dead node failed, 1.2 to 2.5% of all, and were left out of the percentiles. So the true
slowest 1% was "never". A stale answer counted as a good one, and a node without a leader gives those at once.

Now both count as 3 s (ab694b2). The readers use the commands' client, which fails over, where each used to
be tied to one node. The summary also counts slow reads by the second, which is how we found the rest.

With that alone, the quiet machine met the limit: 8.8 ms. The 63 ms was taken beside other work.

## 2. Waiting for a leader that we know to be dead

Raft waits 0.8 to 1.6 s, since a silent leader may only be slow. But a dead process's machine closes its connections.

| option | |
|---|---|
| A shorter timer | [Measured before](no-node-trusts-its-disk.md#the-election-timeout): 0.38 s. It spends the slack that a slow `fsync` needs |
| Leases, so that reads go on meanwhile | They trust clocks. Not built |
| On a broken connection, force an election (`MsgTimeoutNow`) | One follower's mistake deposes a healthy leader. Planted as a bug, it did so at the first try |
| **On a broken connection that cannot be made again, forget the leader and ask for pre-votes** (df38813) | Those who still hear the leader ignore it. It is what the timer would do, only sooner |

The followers stand in turn, 4, 24, 64, 144 and 304 ms after noticing, so that they do not split the vote.
From the kill to the next acknowledged append, `BenchmarkFailover` fell from 0.98 s to 25 ms (median of 15; worst 34).
There was no needless election in 60 s on a machine at a load of 180. etcd does not expose the two calls, so we hand raft the
messages as if from its own thread. A test fails if an upgrade ends that.

A read that met an election used to be answered as stale. Now it waits, and asks again when the leader is known (ef4fba0).

| | slowest 1% | reads over 50 ms around the death | slowest verdict |
|---|---|---|---|
| The quiet machine, before | 8.8 ms | 12,699 | 2.02 s |
| after | 7.2 ms | 1,169 | 2.10 s |
| Separate machines, short, with the readers of 3; before | 816 ms | 20,484 | 3.44 s |
| after, on other machines | 36 ms | 1,581 | 2.13 s |

## 3. The readers were not an open loop

We expected that to be all. **A wrong guess**: on separate machines 60 to 80% of the reads were slow from the
first second, long before any death, and the nodes were mostly idle. Round trips took up to 3 ms there. A follower's read needs three, and waits for the round
before its own, so it took about 10 ms. Each reader had one read in flight and another due every 10 ms. It
fell behind for good, and the service was never offered its 10,000 a second.

The scenario asks for an open loop. So a read now goes out when it is due, with up to 16 in flight for each reader
(6b97621), and is still timed from then. This is a change to the measurement and not to the service. A client that
must wait for each answer still gets only 100 to 200 a second on such a network.

A follower could save a round trip by asking a majority itself. That needs raft's term and last index, which etcd keeps
private, and a safety argument of our own. We did not build it.

## 4. Three rounds after every append

An answer waits until memory has caught up with the ledger. Catching up listed the streams and then read them, each behind
a barrier of its own. Neither needs one: a node's copy holds only what a majority has, and the read's own barrier says how
far memory must get. They are gone (d74523c).

We found this by reading, and **could not measure it**. The machines differ more than the change does:

| separate machines | median | slowest 1% |
|---|---|---|
| First set, short, before | 7.4 ms | 36 ms |
| whole, before | 9.8 ms | 45 ms |
| short, after | 12.7 ms | **57 ms** |
| Second set, whole, after | 5.5 ms | 19 ms |

The first set grew slower with every run, and its host took up to 470 s of processor time from one node in a quarter of
an hour. In the second no node lost more than 18 s in six minutes, though a generator lost 123.

## What is left

- **A leader that falls silent**, by a stall, a power cut or a partition, still costs the timer. With the leader
  stopped for 20 s in a short run, on the first set at its slowest, the slowest 1% took 1.05 s. No read failed.
- **A million chips**: 96 ms, from 1,215. Most slow reads came in the three seconds around the death, and in two near
  the end that we have not explained.
- **The goal of 10 ms** is met on one machine only.
- The first second of every run has a few thousand slow reads, while the hosts all connect. They are in the figures.
