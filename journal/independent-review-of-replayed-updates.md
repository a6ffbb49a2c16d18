# An independent review of replayed updates

A reviewer who wrote none of it, a model, tried to get a wrong answer or a loss out of the work after 39c9aea7: replayed updates, work between steps, delivery,
the new set-ups, restarts on other ranks, and the speed work. Jobs had 1 to 4 ranks on CPUs, on a machine with a load of about 150.
A clearance counted as wrong only if the weights differed from a fault-free run's, except in finding 6. The trial scripts are not in the repository.

## Findings

| | found | cause | mended in |
|---|---|---|---|
| 1 | **Wrong weights cleared:** gradients divided by a count that all ranks sum | The optimizer was not followed, and the twin got the same wrong sum | 927e5d47 |
| 2 | **The same,** for work under the decorator `torch.autocast` | Its frame lies in `torch/amp/`, and passed for the update's | 927e5d47 |
| 3 | **The same,** through `all_gather_object`, a file, DLPack, a shape, or an exception | None counted as a read or a use | 927e5d47 |
| 4 | **The same,** through a subclass of `WeightedRandomSampler` | Only files on the stack were searched for readers | 927e5d47 |
| 5 | **The same,** through a gradient norm that ranks sum for the rate | What clipping returned had no origin | 57a7c59e |
| 6 | **All steps cleared** under `Trainer`'s `greedy` schedule, which goes by evaluations | Only `ReduceLROnPlateau` was looked for | 927e5d47 |
| 7 | **Wrong weights cleared** after an early `break`, a reload of the best weights, or `np.copyto` | Each passed for a report. The first came with the cure of 12 | 83302dc4 |
| 8 | **A wrong model exported without a mark,** exit 0 and "healthy", on Accelerate | Without `end_training`, the last update was never tallied | 7cf1a0e5 |
| 9 | **A healthy run on Accelerate withdrawn** by `verify`, after a restart with dropout | A loader's new iterator draws a seed. The example had no dropout, and its own generator | 7cf1a0e5 |
| 10 | `deliver --step 014` gave step 12, and `Accelerator.save_model` left no mark | Octal, and a function that was imported before it was wrapped | 6f3f9281 |
| 11 | The step after each evaluation of an FSDP2 model was never cleared, also at 39c9aea7 | The root stays gathered | 57a7c59e |
| 12 | Healthy steps kept in doubt by `run_clm.py`'s ending, a meter, or `deepcopy` | Each passed for a use in training | 927e5d47, 63f717fb |
| 13 | A dry run before a script's own `Audit` was refused beside an `Accelerator` | The adapter began an audit of its own | 0bc81f94 |
| 14 | An early stop that never comes keeps each evaluation's step in doubt | A wrong score may also skip a stop | open |
| 15 | A restart on fewer ranks drops a plain number in a lost rank's `optimizer.state` | Only tensors there are compared | open |

The reviewer ran the scripts of 1 to 13 again after their fixes.

## What held

- **Updates.** NAdam, RAdam, RMSprop, Adagrad, ASGD, Muon, a rate in a tensor, loss scaling, an average and TensorBoard keep their bits and are cleared. Errors in unscaling, in Muon's products and in a sharded norm keep the doubt.
- **Tapes.** Of 20 logs that were cut, zeroed, flipped or another run's, none cleared the wrong step or called a step wrong. A faulty replayer only keeps the doubt.
- **Delivery.** Compiled, wrapped, tied and mixture-of-experts models give the job's logits. After a rollback or a second experiment, the last weights are delivered.
- **Other ranks.** Tensor parallelism, with FSDP2 too, and Adafactor under DDP load exactly. Pipeline stages, unused gradients, sharded buffers, sharded averages and each rank's own moments are refused.
- **`Trainer` with ZeRO 2 and 3,** evaluations and the best model: the same bits, proved and delivered.
- **Speed.** 20 faults in products, gradients, weights and moments, with two threads and fused AdamW, ended alike at 39c9aea7 and d890136d: all were caught. 150 lists of tensors had the same fingerprints on 2 to 5 threads as on one. Eleven kinds of DDP job kept their bits over three restarts.

## What was not shown

Megatron's overlapped gathers and context parallelism were only read, as was 391c060b. No replayer was killed. A campaign on both commits was too slow under that load, and was given up.

A loop on Accelerate with `shuffle=True` is refused at a restart after an epoch, since its next batch differs. The refusal says how to go on.

## A mistake, and a lesson

The first script for finding 1 did not change the weights, and was reported all the same. The mended one is cleared without the fix, and kept in doubt with it.

Fourteen scripts with wrong weights were cleared, in three short trials. Following a value through a script's source is a list of known ways, and each trial found more. Expect others: only `verify` does not depend on that list.
