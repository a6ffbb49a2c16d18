# Inquests meet on a side channel, not in the job's collectives

## The problem

The tally crosses the hardware that is under audit, so one worker's copy of it can be damaged while
everyone else's is fine. That worker cannot know whether the others are going on to the update or into
an inquest. If it guesses wrong it enters another collective than they do, and the job hangs. We found
this on paper, by asking what each worker does next for each place where a tally can be hit.

## Options

All but the last were rejected on paper; none has numbers.

| option | why not |
|---|---|
| A second tally that says "my copy was damaged" | That one can be damaged too, and it costs every sound step |
| Three copies inside one collective | A fault that zeroes the buffer takes all three |
| Break the group and form it again | Fine over sockets, slow over NCCL, and a chip that damages every tally would stop the job for good |
| **Each worker posts its share and its verified total on a board that peers can read** | Chosen |

A worker whose copy fails its keyed check word asks its parent in a tree. The parent has a sound copy
or asks its own; the root adds up the posted shares. Workers with sound copies never find out, and
never wait. A post is a dictionary entry, so a sound step pays nothing.

Once the board existed it took over the inquest as well, which left the trainer's side at three
collectives (`gather`, `tally`, `exchange`) and gave us two more things:

- **`repair` can sum over the board.** Running the exchange again would send the numbers through the
  same faulty hop, for ever if the fault is permanent.
- **Only those with something to say speak**, along a tree, so an inquest does not send everything to
  everyone.

## Four witnesses at once, with no timeouts

The plan was two witnesses, with a third called after a timeout. But the whole job is waiting during an
inquest, so idle chips are free. Four replay at once and each spools its own claim. If one dies, stalls
or errs, the judge already has what it needs, and there is no timeout to tune.

## A case outlives the job

An accused worker saves its claim in the run's folder before the exchange. Every new group reads those
files, and hears a claim again when training reaches a step with the same inputs. One mechanism covers
a lost witness, a lost accused, a replaced host and a dead job.

## What it does not do

We first thought that a hop or an update could not be heard again after a crash, because its inputs are
gone. An independent review then showed a chip that stayed unnamed because a bystander died in its step.
The guess was wrong: the step is redone exactly, so the same inputs come back, and those cases are now
reopened too. A worker whose exchange breaks off also examines its own gradient and hops before rejoining.

What remains is a damaged *copy* of the sum in a step whose first tally a crash cuts short, and a chip that dies
before it has made its claim. The step is redone, so nothing wrong is certified, but nobody is named.
