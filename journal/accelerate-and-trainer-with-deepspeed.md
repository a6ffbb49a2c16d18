# Loops on Accelerate, and `Trainer` with DeepSpeed

Both were refused under the launcher, and between them they are how most Hugging Face jobs outside plain `Trainer` are written.

## `Trainer` with DeepSpeed

The engine updates the weights from inside `training_step`, so that function cannot be run again. The steps are therefore marked out by DeepSpeed's adapter, and the checkpoints are handled by `Trainer`'s.
The other way, cutting `training_step` short of the update, was not built: ZeRO keeps partial gradients in buckets that no rerun could put back.

Three things went wrong at first.

| what | why |
|---|---|
| A job with an adapter saved its whole base model | `Trainer` reads the signature of `save_checkpoint`, which our wrapper hid. That method is no longer wrapped here |
| Under ZeRO 2 such a job's checkpoints were then tainted | Frozen weights were always expected in the files. That was wrong for plain DeepSpeed too. They may now be left out until they change, as under ZeRO 3 |
| No proof passed with tied weights | DeepSpeed hands `save_pretrained` clones, so both names are saved. The audit now gets the weights in the same way |

Under ZeRO 3, checking the copy for `from_pretrained` takes a second gather of the weights at each save.

## Accelerate

A step is known by the prepared model's forward pass, `backward`, and the optimizer's `step`.

| where the gradient ends | result |
|---|---|
| At the optimizer's `step` | Clipping by PyTorch's own function would fall into the gradient, where nothing checks it. Kept only for scripts that call `loss.backward` themselves |
| **At each `backward` that sums over ranks** | Chosen. A script that counts its own micro-batches without `no_sync` then has a step for each, most of them without an update |

Most scripts work out their place in the data from the name of the folder that they load. So a script that names a folder is never given one of another name, as it is under other frameworks. It is refused, and told which to load.

A script that calls `save_state` only on rank 0 hung, until the process group's timeout. The ranks now sign in at their first save, through the job's store, and rank 0 refuses after `deadline_s`.
A report-only job keeps its audit, and its saves get no grade. Ending the audit on that rank alone hung the job too: another rank's last check is a sum in the job's own group.

Tried besides the tests, each with its unaudited bits: `no_sync`, bfloat16 with shuffling, evaluation and a copied model, a prepared scheduler, activation checkpointing, `safe_serialization=False`, and a script with its own `Audit` under the launcher.
