# An independent review of looking back

A model that wrote none of it asked one question: which wrong steps can a look back clear? The tests are in `tests/torch/test_beyond_replays.py`. [Later reviews](all-that-a-step-reads-and-leaves.md) found more.

| found | before | now |
|---|---|---|
| A sample names a chip whose sharded update is always wrong | The log has the wrong weights, so every gradient matched. `look-back` exited with 0, and `resume` gave the withdrawn checkpoint | The doubt says that the error was in an update or a sum, and no clearance answers it |
| One bit flips as FSDP2, HSDP or DDP adds to a summed gradient | The step matched. The documents left that work to each step's checks, and none saw it | The step stays in doubt |
| `Trainer`'s short last step of an epoch, with a model's own loss | It never matched, as the replayer divided by the first step's count | It matches |
| DDP without `no_sync`, with a bucket under 32 KiB | Step 1 never matched | It matches |
| An error that both runs of a sharded update share, and no sample meets | The step matches | [A limit](what-a-clearance-claims.md). To replay an update takes the optimizer's state and the sums |
| A replayer that errs in the same bit of the same step | The step matches | [Outside the fault model](what-a-clearance-claims.md). A second opinion on each match would double the cost |
| A CPU worker whose local rank changed at a restart | Only its last attempt is in doubt, and `supervise` exited with 0 on wrong weights | Mended. `cpu1` names no piece of hardware, so its doubt reaches every attempt of its host. Only a proof ends it there |

## Work on summed gradients

| option | result |
|---|---|
| Log the sums | 32 bits a weight for each micro-batch, against about 3 for the weights |
| Leave the doubt in all such jobs | Every FSDP2 job of a useful size is one |
| Keep a shadow of the gradients | A further copy of each shard, for the whole step |
| **Work out each new gradient a second time, and keep its fingerprint** | Chosen. For each sum it takes one addition and two hashes of the rank's own shard. It was not timed |
| Call a difference an error of the chip's | A script's own hook looks the same. So it only leaves the doubt, and `supervise` returns to a checkpoint before it |

Only DDP knows the order within its buckets, so there the check adds up the elements' bits. It would miss two elements that change places. DDP with `no_sync` pays one call for each gradient.
Like the update's check, it misses an error that the chip makes in both runs.

## Also tried

With the log on, these kept the unaudited bits and matched in every step: FSDP2 and HSDP with mixed precision, FSDP2 with kept gradients, plain sums, frozen and unused weights or offloading, and DDP in bfloat16 or with unused weights.
These kept their bits, and their doubt: a value broadcast during set-up, clipping inside the marked function, sums by hand, and DDP with unused weights but no `no_sync`.

A supervised Llama had two chips named in turn. The second had erred unseen in the first attempt, under another rank. With steady names for its chips, it went back to before that step and ended on the fault-free weights.
