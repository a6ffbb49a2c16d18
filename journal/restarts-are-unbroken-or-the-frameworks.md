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
