# A turn that was left halfway got a checkpoint

**Problem.** `finish` saves the last step, and took every turn for a whole one. A script that left by `break` between `optimizer.step()` and its schedule, or a clamp of its weights, got a `screened` checkpoint that mixed two steps. A restart had other bits, and `verify` then withdrew it and listed healthy chips.

| option | outcome |
|---|---|
| Save only a turn after which the script asked for the next | Sound, but a loop over `zip(loader, steps)` never asks, and would have no last checkpoint |
| Compare each value of `extra` with its course in earlier turns | Not built. A loader's count stands still as its epoch ends, so whole turns would be refused |
| Fingerprint the weights after each optimizer's step | Not built. It is a further pass over them |
| **Learn which objects change in every turn, and whether weights are written after the step** | Chosen. The second is read from the flags of held memory, and costs no pass |

**Still open.** A turn that is left before something that does not happen in every turn, such as an epoch's schedule, looks whole. So does one that is left before a write to weights in a job with master weights or tensors in `extra`, whose writes the audit follows.

**Tests.** `tests/torch/test_leaving_the_loop.py`.
