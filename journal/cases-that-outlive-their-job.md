# Cases that outlive their job

**The problem.** A rollback with new data during an inquest left the culprit unnamed, and kept `make review` red
(*job-dies-mid-inquest-new-data*). The open claim was on disk, but nobody ever had its inputs again. Witnesses
need two things: the old data, and the state before the step.

The data is easy: each attempt's file in the run's folder now holds the job's `data_order`. For the state:

| option | cost | |
|---|---|---|
| Train again from the last checkpoint, with the old data | Up to a checkpoint's period of the whole job: 20 minutes in the everyday case | Not built |
| Save it while the witnesses work | None, but the crash comes before the save ends | Not built |
| Write the rescue checkpoint before the replays, not after | The verdict waits for one checkpoint | **Chosen**, where no writer has over 32 MiB |

Above that size the verdict's deadline wins, and the gap remains. The 32 MiB is a guess at what a disk writes and
reads back well within the deadline's one second; it was not tuned. With the tiny model the median wait for a verdict was 68 and 88 ms,
against 53 and 31 with the rescue after the replays (`make detection ARGS='--experiments waits --seeds 1'`, seeds 1 and 2, on 16 busy cores).

**The whole step is run again**, not only the disputed work. A hop, a copy and an update all need every rank's
gradient, and this way the ordinary inquest hears them with no new code. It is an attempt of its own, so the
history is truthful about what ran. The same function, without the training after it, settles cases on spare machines.

**What that broke.** The first passing drill was wrong in another way. After the rollback to step 100 the culprit was
swapped out, and the job resumed from the new rescue checkpoint at 129, on the branch that the operator had just given up.
Any restart soon after a rollback could always do that. A job that resumes with other data now saves its start again.

**Not closed.** A chip that dies as it errs has claimed nothing, and its wrong number reached nobody.

## Draw 316 was not the checker's mistake

The review had put it down to pruning. But the scenario deleted the pinned checkpoint 100 *first*, and checkpoint 50
could still be there: the job prunes by feedback that takes a moment to learn of the loss. With a tainted job writing nothing
usable after it, that left no clean checkpoint at all. Retention now spares the two newest untainted checkpoints,
which costs nothing in a healthy job with `checkpoint_keep` of 2 or more. The checker is unchanged, and the draw passes.

## Three hosts, one cut off

A certificate needs three hosts' word, so a job of three had none to spare. Lowering that to two would have dropped the
third's word. Instead each host shows its report's digest to the others, and the judge takes a host's word if two others
relay it, as it does for the claims in a hearing. One host still cannot speak for another. What is lost is the cut-off
host's own unsent alarm, as in any larger job; a grade never rested on that.

## An exact job's open cases, in 0.4.0

In an exact job (a PyTorch job's differs), a case that a crash cuts short stays open, and its claims stay in the run's folder. So do each attempt's
order of data, and the rescue checkpoint, which is written before the witnesses begin. The next job that
starts there replays the case first: it loads that checkpoint, runs the disputed step with the old data as an
attempt that nothing descends from, and goes back to its own state. `Audit.settle` does only that, on
spare machines. A job with too few hosts to convict leaves the case alone, unless it has as many as the case's own job had.

There is no such checkpoint with `rescue` off, in a tainted job, within 50 steps of the last rescue, or where a writer's share of the state
is over 32 MiB. Then the case is replayed when a job reaches its step with the same inputs. Otherwise it stays open, and blocks nothing.
