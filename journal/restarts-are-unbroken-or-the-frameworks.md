# A restart is an unbroken job's, or else the framework's own

**The problem.** Several restarts had bits that neither an unbroken job nor an unaudited restart has. A proof across one then withdrew a healthy run.

We did not hand all restarts back to the frameworks. Proofs from clean copies need the same machinery, so little code would go, and each restart's checkpoint would have to be kept until its proof.

| case | what was done | cost |
|---|---|---|
| [Report-only](bugs/a-report-only-lightning-restart-has-other-bits.md) | It mends nothing, not even DDP's buckets. The step log says so. A proof across it refuses, and the command proves that checkpoint first | If that was pruned, the run stays `screened` |
| [Persistent workers](bugs/lightning-skips-batches-twice.md) | They are no longer assumed to begin again | If they draw, done batches come again, as in Lightning itself |
| [Reloaded loaders](bugs/persistent-workers-get-another-shuffle.md) | Rebuilt as an unbroken job has them. Of 9 combinations of workers and reloads, each restarted 9 times, 7 passed before and 9 now | More code |
| [A coarse clock](bugs/a-coarse-clock-misleads-a-ddp-restart.md) | DDP is asked to rebuild its buckets after its first step | One private call |

The first trial had three gaps:

- It rebuilt only the buckets of a loop's own DDP. A `Trainer` without reruns that ended after one step was withdrawn. Its test had hidden that, by failing earlier on [another rule](never-resume-unless-asked.md).
- It deleted the assumption about workers for verifiers too, which must restart as the last release did.
- A report-only restart still hid the seed of the validation's persistent workers.

## Between `Audit(...)` and the loop

An independent review made a dry run there, which moves BatchNorm's statistics. The unbroken job does that once, and a restart again. The same holds for an average that is copied from the model, a counter, or a scheduler's step.

| option | objection |
|---|---|
| Refuse any change, as for weights | A crashed job is locked out until its script is edited. A timer in `extra` always changes. One of our own tests sets its scheduler there by the step, harmlessly |
| Put everything back, as for the random state | It undoes a lower learning rate, which people give a restart in just that place. It also resets a loader that `zip(loader, steps)` has started |
| Put back only what also changed at step 0 | To copy the model into a fresh average changes nothing at step 0, and loses the average at a restart |
| Put back all but loaders and rates | Tried, and wrong. It knew a loader by `__iter__` or `__next__`. A second review peeked at a reader's first batch and then trained on it. The position was rewound, that batch came twice, and the restart was even proved. 0.4.0.dev6 had exact bits |
| Refuse any other change of `extra` | It refuses that script, which worked |
| Put back what the loop never changed | A position that wraps around may look unchanged |
| Put back what the audited function changes, as that draws no data | Added later, for buffers: the run's first step notes them, so a dry run's counts of a router are put back. An older run has no such note, and restarts as it did. For `extra` it would ask a loader for its state in mid-step |
| Put back only what is known to be training's | Chosen: gradients, the optimizers' state, schedulers, scalers, and layers in which a fraction has changed. A position is a whole number; going by dtype rewound one that was kept as a float. A module in `extra` must have weights |

Rates go by what the script did at step 0, which the run's folder notes. The same values again are set-up, and are put back. Other values stand if it changed nothing then. Otherwise `lr *= 0.5` and a new `lr = args.lr` look alike, and the restart is refused.

Two neighbours failed when we tried them: a layer that is frozen there and unfrozen later, which is now unfrozen again, and `optimizer.state.clear()`, which is now refused like a changed weight.

A verifier that begins where the run went on unbroken puts the rates back too. At a restart it does as the step log says, which for an earlier release is nothing.

**Cost.** One copy of the small state at a restart. A deliberate change of a layer's statistics there is undone, with a warning. Only rank 0's rates are judged.

**Open.** Two pairs look alike. A counter in `extra` that the script raises there looks like a position, and counts twice, as in 0.4.0.dev6, but with a warning. A proof from a copy then withdraws the healthy run. And a peek whose draw moves the model's statistics looks like a dry run, and is undone. 0.4.0.dev6 had that right, and the dry run wrong. Each has an expected failure in `test_preamble.py`.

## What a restart restores, in 0.4.0

When `steps` begins, a restart has the checkpoint's random state, schedulers, scalers and layers' statistics, whatever the script does after `Audit(...)`, such as a dry run. What may be a data position is left as the script has it, so it may peek at its first batch. That is any other object in `extra`, a module there without weights, and a buffer of whole numbers that the marked function did not change in the run's first step. Make other changes to those before `Audit(...)`, or they count twice. What an unbroken job does after the checkpoint, such as a draw for the next epoch's iterator, belongs inside the loop.
A restart keeps new learning rates that the script sets there, unless they are those of step 0. It is refused if the script changed the rates there at step 0 too: do that before `Audit(...)`.

[An example](../examples/lightning_fit.py). Start its processes with `torchrun` or Slurm. Manual optimization, FSDP, DeepSpeed, `ModelPruning` and checkpoint plugins are refused. A `Tuner`'s search runs unaudited. A hook or the module's `state_dict` may leave frozen weights and buffers out of a checkpoint while they are as the script made them, which it must do alike at every start. Leaving out one that has changed, such as a teacher's average, taints the checkpoint, unless `state_dict` leaves out a buffer, or a weight that is saved as it is under another key.

Lightning saves no random state, so the audit adds each rank's to the checkpoint: PyTorch's, its GPU's, NumPy's and Python's. A restart at the end of an epoch then has an unbroken job's bits, whatever `train_dataloader` or `on_train_start` draws. A proof compares the last two only through the steps that use them. A restart also makes up the validation and the steps of `ReduceLROnPlateau` that Lightning would skip. It cannot if only `on_train_epoch_end` logs the score, and the save came just before that. So it is refused unless you give that checkpoint's path. A proof begins there only if the run was restarted from such a save too.
Within an epoch Lightning begins an ordinary data loader again. So a restart draws that epoch's order anew, and reads past the batches that are done. It does not if the checkpoint is an `hpc_ckpt`, or its job was report-only or had `REPLAYAUDIT_CHECK_DATA=0`. Nor does it if the loader gives another first batch than the epoch had, as one does that the script resumes itself, or whose persistent workers draw random numbers. A stream that draws from the global generators, beside a DataModule's state, is caught up only if the run had drawn its next batch. If the audit's look at a loader may have moved it on, the job is refused once: start it again as it is. If the next batch is then wrong, the audit says so. There is no rescue checkpoint. A proof that begins at a `clean` copy from within an epoch must begin again earlier if anything differs, unless the run was restarted there too. So it is quickest to verify what is saved at an epoch's end or as its last validation ends, which is the default.
A checkpoint records every score that a `ModelCheckpoint` has ranked on each rank, and a proof must get them all. If one is from before the proof's start and no earlier proof got it, or is a mean over a restarted epoch, `verify` refuses, and says which checkpoint to begin at.

DeepSpeed, TorchTitan and Megatron-Core save no random state. The audit keeps each rank's in the run's folder, and puts it back as a restart's first step begins, unless the job is report-only. DeepSpeed's step begins after its batch is drawn. That batch may come from PyTorch's global generator, but a script that draws it from NumPy's or Python's must resume those itself.

**The data's position is checked too,** also under `Audit`. Each rank notes the fingerprint of the batch that follows
each checkpoint. A restart whose first batch differs on more than one host gets `SetupError`. If the earlier job ended
before it drew that batch, there is only a warning, and only if the job has gone back to its very first batch.
