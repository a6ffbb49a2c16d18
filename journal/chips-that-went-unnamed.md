# Faulty chips that still went unnamed

[The first round](what-a-tape-cannot-show.md) left PyTorch jobs that stopped for good or named nobody. Naming a healthy chip
is worse than either, so each change below comes with the reason why it cannot do that. Options marked "on paper" were not built.

## The review excused too much

`review/llamas.py` let any chip go unnamed in a scenario with a crash, or without `replay_share = 1`. Now it
reads the history, and excuses a chip only if each of its injections is under a limit in [the table of faults](../docs/faults.md).
The screen's tolerance excuses nothing in a step that raised an alarm, and nothing but operators and sums.

With no excuse for an unfinished or tainted job, seeds 1 to 40 failed five times at 570c1a9. Three were a fault
inside a sum that comes back, one a shard that changed in step 1, and one a job on samples alone that applied errors. None named a healthy chip.
We had expected lost cases and stuck repairs. But few draws crash inside a hearing, and the drill hides a stuck repair by replacing the host.

With the limits written in, and the changes below up to 62c560d, `python review/llamas.py 41-64` passed 23 of 24 and named no healthy chip. **Seed 48 still fails:** a shard of the
gradient changes in step 1 of every attempt, so the job is refused each time, with the chip pointed at but not named. That is the price of
[step 1's test for writes past the dispatcher](what-a-tape-cannot-show.md#what-drawn-drills-found-next), and we found no evidence that tells the two apart.

## A fault inside a sum

| option, all on paper but the last | why not |
|---|---|
| Give DDP's all-reduce a copy, or run it with one rank | It would name the chip in drills only. On hardware the unwatched moment moves to the copy, and one rank sums nothing |
| Ask whose input, with one bit flipped, explains the wrong sum | A flip adds a power of two, which many inputs and partial sums explain alike. That would name healthy chips |
| Sum again in pairs, and name whoever is in each wrong pair | A bad switch port leaves the same evidence, and so do two flaky partners. No two replays would agree against it |
| **Keep the books by process group, and suspect only a group whose own do not balance** | Chosen. It names nobody |

A group that is fed a wrong value still sums it rightly, so those downstream drop out: 2 suspects of 4 in the test of HSDP, and the two ends of a
pipeline's message. Under plain DDP or FSDP2 the group is the whole job, and nothing is gained. Before, a large job
listed its first 64 chips as if they were all; the case now says that the list is cut.

This showed that `grad_after_evidence` never struck a pipeline, which has no sums. It now strikes a message as it is sent.
A second print of the message could name the sender, as it does for FSDP2. But nothing tells us when a send has ended, and a healthy stage
may free or reuse its buffer from then on, so we did not build that.

## A repair whose fault comes back

| what the witnesses supply | |
|---|---|
| What the chip sends, and its final gradients | On paper. It takes a run for each collective in a chain. Worse, a router's `tolist()` of a wrong value becomes a constant on the tape, and the witnesses would build on it |
| **The result of the first wrong operator** | Nothing downstream ever sees the wrong value, the loss included. One more run for each such operator |

The result is looked up by the operator, its constants, its random state and the prints of its inputs, and two witnesses on
other hosts must give the same bytes. It is put in beneath the screen and the tape, so the mended run has to pass every check and a replay, as a first repair does. It names
nobody new, since only convicted chips are mended. It cannot help a chip that errs somewhere else in each run.

A wrong *update* always stopped the job, with no rescue, since it works in place. Where replicas outvote it, the culprit now takes their state, the vote is taken
again, and the next gradient, which had used the wrong weights, is run again. Our first plan allowed that for any update. But if a wrong value enters a sum
over all ranks, as a global norm can be, the majority is wrong alike. So an update with any collective still stops the job. Shards do too: we did not build the play of their tape into the state.

## A case whose job died

A tape needs no model and no data, so it is now saved with its claim and heard by the next job. That covers samples, single operators and
rollbacks with other data. The danger is the next job's kernels: after an upgrade all witnesses could agree against a healthy chip.

So before the tape is saved, the accused plays it, and it is saved only if the chip then *contradicts its own claim*. The later hearing counts only if every witness
gets exactly that second result. Then the first job's own hearing would have had the same claims, and convicted; other kernels can only lose the
case. Tapes with custom operators are not saved, nor any when most chips are accused, since a crash could hide that from the next job.
The price is one more play and one write before the verdict.

Writing the test for other kernels showed an older flaw: a reopened case that ended in doubt tainted the *new* attempt's step. It no longer does.

## A wrong shard that reached clipping's norm

Under HSDP the norm is summed within a host, so the culprit was then given another total than its replicas, and had no vote. But it
had sent a wrong part while all that it was given was still the same. The vote is now held again on those first turns alone. That is the rule that gradients
always had, and it goes through the same guards: the same course, PyTorch's own operators, and other numbers for untried ones. Its neighbour sent the right part, and is acquitted.

## Errors that cancel in the screen

A drill written from the scenario format had `op = "cancel"` add and subtract 1 or more in a weight's gradient, and the job finished as `screened`.
We took it for the tolerance of bfloat16. It was the weights: with signs alone, two equal errors in one tile cancel half the time, however large they are.
That is also what a swap of two values looks like. The weights now have 64 different sizes from 7/8 to 1, which costs no time, and the bound still holds since none is above 1.

| pairs of errors missed, of 400 (`test_two_large_errors_in_one_tile_seldom_cancel`) | bfloat16 | float32 |
|---|---|---|
| signs | 200 | 200 |
| **signs and sizes** | 24 | 0 |

A wider range would separate the weights more in bfloat16, but each single error counts only by its weight. We did not try others.
