# A turn that was left halfway got a checkpoint

**Problem.** `finish` saves the last step, and took every turn for a whole one. A script that left by `break` between `optimizer.step()` and its schedule, or a clamp of its weights, got a `screened` checkpoint that mixed two steps. A restart had other bits, and `verify` then withdrew it and listed healthy chips.

| option | outcome |
|---|---|
| Save only a turn after which the script asked for the next | Sound, but a loop over `zip(loader, steps)` never asks, and would have no last checkpoint |
| Compare each value of `extra` with its course in earlier turns | Not built. A loader's count stands still as its epoch ends, so whole turns would be refused |
| Fingerprint the weights after each optimizer's step | Not built. It is a further pass over them |
| **Learn which objects change in every turn, and whether weights are written after the step** | Chosen. The second is read from the flags of held memory, and costs no pass |

That test is not enough. A turn that is left before something rare, such as an epoch's schedule, looks whole. So does one that is left before a write to master weights.

The manifest now notes a turn that was left, and a clean copy keeps the note. `resume`, `verify` and `deliver` treat the checkpoint as any other.

| what a restart does with it | result |
|---|---|
| Always go on from the checkpoint before, unless a person names this one | Built, and undone after an independent review. A pre-empted job whose slices were shorter than `checkpoint_every` never advanced. A script that loaded an early-stopped run to export it got older weights, even step 0's. And the path that `resume` prints counted as a person's order |
| Always refuse further steps | By reading: no pre-empted job would go on by itself, nor any loop over epochs that gets more of them |
| **Load it, and refuse further steps only if something could have missed a change** | Chosen. That is any object in `extra` that this turn did not change, and the optimizer's settings once they differ from those that the script made, unless it has a scheduler. `accept_left_turn` lifts the refusal, and so does naming the checkpoint before, which that save does not prune |

The script's next phase goes on from it, as an unbroken job does. A verifier that does not leave where the job did, and ends with another schedule, is refused. It used to withdraw the checkpoint, and list healthy chips.

We did not load the older checkpoint in `steps`, where the count is known, since the script has read its position by then. Nor did we read the script's source for what follows a `break`: a wrapper around `steps` hides the loop.

**What stays.** A script that changes its optimizer's settings or master weights by hand, for the first time, and leaves just before that. Until then it is a job with a constant rate, which must go on. Nor is a rare change seen within an object that changes in every turn, since a loader's count of epochs would then refuse every pre-empted job. The first row closed this hole only for a checkpoint that nobody names, and opened worse ones.

**Tests.** `tests/torch/test_leaving_the_loop.py`.
