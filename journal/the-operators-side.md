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

## When the supervisor gives up, and when `check` cannot tell, in 0.4.0

A verifier that gets another result stops the job only once a second one on other hosts agrees. The job then goes back to a `clean` checkpoint, never a lesser one without `--accept-doubtful`, and the suspect is left out, or becomes the last spare if too few would remain. A job that ends for another reason while a verifier has withdrawn its newest checkpoint also restarts only from a `clean` one.
The supervisor exits with 1, for a person to look, when:

- more than 4 hosts would be left out in an hour (`--removals-per-hour`), or too few are left;
- the job ends, and none of its evidence has reached the service within `--settle`, or the last checkpoint in its folder has no grade within `--grace` more (at least 20 s, if some host has reported it);
- the job ends while the run is halted, or its last checkpoint is tainted or disputed;
- the job ends with checkpoints that are in doubt, as when another run names one of its chips, unless `--accept-doubtful` is given;
- the job fails three times from the same step on the same hosts, apart from up to 16 stops for damaged messages;
- it cannot watch the job, which it then stops: the service refuses it, or its credential has expired, for longer than `--grace`, the workers name their hosts otherwise than `--hosts`, they train in another folder than `--folder`, or none of their evidence arrives in their first ten minutes;
- a doubt would take the job back more than 20,000 steps (`--redo-at-most`), or no proof ends it and no host can be left out for it. Run the `verify` command that it prints, or give `--accept-doubtful`;
- checkpoints were certified, but none of the grade in `--accept` is usable, or the folder has checkpoints of two steps beyond all that the service has heard, and no evidence comes for `--grace`. It starts over only if the times of the folder's parent show that the folder was deleted, or with `REPLAYAUDIT_RESUME=from-scratch`. So write nothing in a mount point while its storage is away.

It can be started again at any time, which also resets its limits, but not beside a first one. However it ends, its job, verifiers and replayers do too: after SIGKILL, within `--grace`. A new one waits for that. If its `keep-job` process is killed too, `COMMAND` only gets SIGTERM, and a new one refuses to start while any of the job is left on this machine.

From elsewhere give `--serials "$(ssh HOST nvidia-smi -L)"`, or a host that has trained passes whatever was put in it since. If an exact job's serials are not those `GPU-` UUIDs, give them as `--serials A,B`, also on the host. A CPU is known only by its host's name. `check` exits with 5, which drains nothing, if it cannot tell:

| because | what settles it |
|---|---|
| a chip is accused, and no run has had this host, or the host has had that chip | run it on the host, or give `--serials`. For a chip, give `--chip` |
| a GPU is accused, and this host's cannot be listed, or are not given as whole UUIDs | `--serials` |
| an accused host's name differs only in capitals or by a domain | the name that the workers use. `supervise` leaves such a host out |
| with TLS, the host has a serial that is accused on another host | take that chip out, or record its `repair` |
| with TLS, a run accuses the host, which has never called as its member | start its agent, or record `repair` |
