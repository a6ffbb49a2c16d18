# An independent review of background saves, other ranks and delivery

A reviewer who wrote none of the code listed what the documents promise of these features ([rows 140 to 149](../tests/promises.md)), and wrote stories for those that had none.
All runs shared 32 cores with other work, at a load of 100 to 160. The stories drew new seeds, and the service's nodes failed throughout.

| run of `make check-promises` | jobs | node faults | answers | broken |
|---|---|---|---|---|
| seed 197: 22 earlier stories, with the four of saves | 25 | 64 | 20,986 | none |
| seed 1031: the first new stories | 7 | 33 | 10,799 | 129, below; three errors of the stories |
| seed 2670: new stories, and saves | 11 | 46 | 24,585 | two errors of the stories |
| seed 7821: new stories, restarts and look backs | 12 | 57 | 24,220 | none |

## Finds

| | what happened | now |
|---|---|---|
| wrong answer | A `break` between `optimizer.step()` and `scheduler.step()`, and then `finish`, certified a state from the middle of a turn. The restart ended on other bits, and `verify` suspected healthy chips. The last step's checkpoint had brought this | mended, but [not for what changes only in some turns](bugs/a-turn-that-is-left-halfway-is-saved.md) |
| wrong answer | The first cure missed a turn that ends by writing its weights, as a clamp does | mended |
| wrong answer | A start on other ranks overwrote the note of a checkpoint's first batch. After 3, 2 and 3 ranks, other data was not refused | mended |
| needless stop | `supervise` gave up if just the last ask of `--hosts-from` failed, though the one before had listed enough hosts | mended |
| gap | `break` out of `for step in audit.steps(n)`, and then `finish`, gives the last step no checkpoint. So `deliver` cannot give that model | open, and documented |

## What held, outside the stories

- **Read-backs.** Five times a rank was killed or had one I/O error as TorchTitan's asynchronous save was read back, or its step log written. The checkpoint before stayed on offer, and each job ended on the unaudited weights.
  So did 14 such faults and alarms under `Trainer` and Lightning, which have since gone back to reading in place.
- **Data of 39c9aea7.** A DDP and an FSDP2 run, each with its own ledger, a proved copy and a named chip, gave the same checkpoints and verdicts. They restarted to the reference's bits, and were proved and delivered. So was a `Trainer` run that had been killed.
  Their old replay logs clear no step, even under DDP, as the changelog says.
- **`deliver`** refused runs that had raised, been interrupted or left their loop just after a checkpoint. It gave the exact state dict of a model with tied, transposed and channels-last weights, after a change of ranks.

## Wrong guesses

Five reports of the new stories were their own errors. They were mended with no limit eased.

- A DDP reference that goes to other ranks needs one pass first, since the audit gives a restart its later buckets.
- A story asked for a `screened` checkpoint before the naming, which the checker holds against any run that later has a verdict.
- A second `deliver` is rightly refused until the killed one's child has died.
- A story took a proved copy's name for a step.
- A lease on a file does not hang a node, which opens files without blocking. It takes the file for one that it cannot see, and goes by the ledger. A FUSE mount that never answers does hang it.

Not tried: storage that is slow without hanging, a job that grows again under `supervise`, kills while a framework reshards, and any GPU.
