# From a verdict to a resumed run

The aim: whoever is paged knows within a minute which machine it is, why to believe it, and where to
resume; and none of it costs the judge anything while nobody looks. The designs below that lost were
argued over, not built, so they have no numbers.

## Who delivers a verdict

A separate notifier with a cursor file would have left the node untouched, but it is one more thing to keep
alive, and its file one more disk to lose. So the judging node delivers, and writes each delivery to a
stream of the ledger. That also makes the limit on removals hold over the cluster. Kept in memory, it would
begin again at each election, and a crash-looping service could drain a fleet. A host is charged to the
limit *before* its hook runs, by a fenced append, since a node can die between the two.

There is a set of delivered ids and no cursor, so that one verdict that a hook refuses, such as a host that
Slurm does not know, holds up no other.

The example hooks check the host's name first. Hosts choose their own names, and `scontrol` reads `ALL` as
every node, which would have passed the rate limit as one host.

## A repair lists its verdicts

"Repaired at time T" needs an order between streams, and nodes read streams in different orders. A repair
that names the ids that it answers needs none. It also makes the call safe to repeat: a retry that arrives
late cannot clear a newer verdict.

At first a run named a chip only once, so a repaired chip that failed again in the *same* run was not drained
again. That does need an order between the streams, so the judge now copies the repair into the run's own, with the
newest step that it has heard of. Only later work names the chip again, under an id that follows from the last
verdict's. A chip that nobody repairs still costs one verdict. We considered two other marks for "after the repair":

- A later attempt. But an operator may record a repair while the job runs on, and the chip would then never be named.
- The worker says which repair it knew of. That is exact, but a worker with old feedback would never be named. Our mark errs the other
  way: an error still in a spool at the repair can name the chip anew. It did make that error, and the cost is one more drain.

The simulation, given an operator who repairs at random, broke our first version at seed 4035. In a flood the judge let
one copy of a hearing go without writing anything. The next node knew nothing of that step, put the repair before it, and
held another copy for ever; two copies would have named the chip. Now a hearing with a named chip in it is kept until
the ledger has got as far as its step, which costs a summary for each window.

## The dashboard polls

`Watch` streams events but not progress, the state of files or the ledger's health, so the page would have
had to poll as well. Polling alone also makes "stale" simple: the last poll failed, or said so.

Measured during a drill of 131,072 synthetic chips on 3 nodes, through a follower, on a heavily loaded
machine (three calls each, one scrape):

| call | time | size |
|---|---|---|
| `Status` | 2 to 7 ms | 0.8 kB |
| `Hosts`, the first 100 of 16,384 | 37 to 67 ms | 10 kB |
| `/metrics` | 3 ms | 19 kB |

Typing a host's name showed its row after 0.34 s, of which 0.12 s is a deliberate pause. The first version
asked for `Hosts` every second, which by that table is about 5% of a core of the leader for each open tab. It
now asks every 5 s, or when something has happened.

A screenshot showed what no test had: a checkpoint with rotten files was drawn like a good one. Such marks
are now small.

The page cannot show the time lost to auditing, because no worker reports it. It shows the replayed share,
and says that this leaves the checks out.

## Alerts that end

The service does not know that a run has ended, and a run's troubles stay on record. So "the clean point is
older than an hour" would fire for ever for each finished run. The rules ask whether the run still steps.
Only `MachineNamed` stays until someone acts, by recording the repair.

## What went wrong on the way

- The example launcher counted slots with `$((slot++))` inside a background command, hence in a subshell.
  Every host took slot 0, and the test hung. The supervisor has no notion of a job that makes no progress.
- With more tests in parallel, four clusters failed with "address already in use": the harness chose ports by
  listening on 0 and closing. It now reserves them as a drill does. The Prometheus test failed in that same run
  and kept no log, so we only suppose that the cause was the same. It keeps one now.
