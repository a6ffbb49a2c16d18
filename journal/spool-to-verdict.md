# From the spool to a verdict

**The problem.** A corrupted step should reach an acknowledged verdict within two steps and a second,
and a node's death should add at most 3 s. An agent may use 1% of a core. Evidence may be let go only
when what follows from it is in the ledger.

All figures are from one shared 32-core machine over loopback, with three nodes as processes:
`go test ./cmd/replayaudit -run '^$' -bench SpoolToVerdict`. It times an inquest from its first spool
file until a follower shows the verdict.

## How the agent notices a record

| | median of 200 | worst | an idle agent, over 30 s |
|---|---|---|---|
| Poll every 50 ms | 46.7 ms | 51.1 ms | 0.73% of a core |
| Poll every 5 ms | 7.0 ms | 27.8 ms | 3.8% |
| **inotify, and a scan each second** | **5.6 ms** | **8.0 ms** | **0.07%** |

Polling meets one limit only by coming close to the other. The 50 ms poll stays as the fallback for a
host that has run out of inotify instances; the 5 ms row is that fallback with its constant changed.
The 46.7 ms is nearly a whole period because the benchmark writes each inquest just after a poll.

## Who remembers evidence that has not led to anything yet

The first two reports of a checkpoint decide nothing. They could be replicated, or stay with their
agents. We left them with the agents and did not build the other: the spool is already on disk, and the
ledger is meant to hold no bulk evidence. The judging node keeps them only in memory and answers
`held`. When it dies, its successor's replies carry another `epoch`, and agents send everything again.

That makes ownership a matter of speed alone. The ledger's leader judges every run, because it saves a
hop and needs no election of its own. Safety is in the append, which is fenced on the stream's head.
Spreading runs over nodes would change only `leader.go`. We have not needed it: one node with 8 cores,
shared with its clients, took 33,800 reports a second, or answered 49,200 `NewestClean` a second, with
3,000 certificates in the run (`BenchmarkCalls`). That is a cluster of one, where a linearizable read
costs no round trip, so it is an upper bound.

## A leader that dies, or only stops

A killed node refuses connections at once. A paused one says nothing, so a plain timeout would have to
be short, and would then cut off slow calls that were about to succeed. Instead a client asks a second
node after 800 ms without giving up on the first, and a forwarding node holds the call until there is a
leader, and drops it the moment that the leader changes.

| the leader, as the inquest is spooled | median of 30 | worst |
|---|---|---|
| killed | 0.94 s | 1.37 s |
| paused | 1.31 s | 2.49 s |

Nearly all of it is the election, which the ledger calls after 0.8 to 1.6 s of silence.

**A bug that only the logs showed.** In one slow run the new leader was ready 400 ms before it named the
chip. The forwarding node had learned of the winner 3 ms before the winner did, so its first try was
turned away, and by then its pause between tries had doubled to 400 ms. The pause now starts again with
each new leader (f89ff47).

**A wrong guess.** We put the paused leader's worst case down to our own reads of the ledger waiting out
their 2 s timeout. In the slow run that we traced, there was simply no leader for 2.4 s. We do not know
why that election was late. It followed within 20 ms of another paused node's waking, which the
benchmark does in every round. The worst case did not move with the fix above (2.51 s before).

## Reads

Every node applies the whole ledger to its own judges, and a read waits for one barrier that it shares
with concurrent reads. In a drill with 5 nodes, 2,400 reads a second and 14 pauses, crashes and lost
disks, every promise held and "clean" moved again within 1 s of each heal. But the nodes used 134 s of
CPU for 180,000 reads, on an overloaded machine. We suspect that few reads share a barrier at that rate.
Holding a barrier back for a millisecond is the first thing to try.

## The tests can fail

Each of these changes made a test fail: answering `settled` for every record; never saying `stale`; an
agent that deletes held records.
