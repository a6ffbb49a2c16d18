# A restart is an unbroken job's, or else the framework's own

**The problem.** Several restarts had bits that neither an unbroken job nor an unaudited restart has. A proof across one then withdrew a healthy run.

We did not hand all restarts back to the frameworks. Proofs from clean copies need the same machinery, so little code would go, and each restart's checkpoint would have to be kept until its proof.

| case | what was done | cost |
|---|---|---|
| [Report-only](bug-a-report-only-lightning-restart-has-other-bits.md) | It mends nothing, not even DDP's buckets. The step log says so. A proof across it refuses, and the command proves that checkpoint first | If that was pruned, the run stays `screened` |
| [Persistent workers](bug-lightning-skips-batches-twice.md) | They are no longer assumed to begin again | If they draw, done batches come again, as in Lightning itself |
| [Reloaded loaders](bug-persistent-workers-get-another-shuffle.md) | Rebuilt as an unbroken job has them. Of 9 combinations of workers and reloads, each restarted 9 times, 7 passed before and 9 now | More code |
| [A coarse clock](bug-a-coarse-clock-misleads-a-ddp-restart.md) | DDP is asked to rebuild its buckets after its first step | One private call |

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
| Put back all but loaders and rates | Chosen |

Rates go by what the script did at step 0, which the run's folder notes. The same values again are set-up, and are put back. Other values stand if it changed nothing then. Otherwise `lr *= 0.5` and a new `lr = args.lr` look alike, and the restart is refused.

Two neighbours failed when we tried them: a layer that is frozen there and unfrozen later, which is now unfrozen again, and `optimizer.state.clear()`, which is now refused like a changed weight.

A verifier that begins where the run went on unbroken puts everything back. At a restart it does as the step log says, which for an earlier release is nothing.

**Cost.** One copy of the small state at a restart. A deliberate change of a buffer or of `extra` there is undone, with a warning. Only rank 0's rates are judged.
