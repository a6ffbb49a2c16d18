# A restart overwrote training that had no manifest

**How it showed.** An independent review of the frameworks' adapters trained with the audit to step 4, without it to step 16, and with it again. The job went back to step 4 and wrote over the rest. A TorchTitan run that was given more steps lost its final model.

**Cause.** Files without a manifest were moved aside only if they were older than the whole run. Retention could delete the others.

**Fix.** Whatever is older than the present job, and has no manifest that fits its files, is moved to `before-RUN-ATTEMPT` and never deleted. Retention spares it, unless it is older than the run and so was never passed over. The restart says that it passes it over. A note in `failed-saves/` excuses nothing, since other training may have used that name since.

| what moves or deletes | why it is safe |
|---|---|
| `keeping._move`, `restart.make_way` | The target is new. Finished, tainted checkpoints make way only under `supervise` |
| `Keeper.prune` | [It deletes by the manifest](a-scripts-exports-are-pruned.md) |
| `foreign.forget`, `foreign.certify` | [They leave another tool's manifest alone](another-tools-manifest-taints-a-run.md) |
| Retention in `Trainer`, Lightning and TorchTitan | It asks `Keeper.protects`, which also keeps another run's tainted checkpoints, and all that it cannot read |
| `_keep_only_compared` | It works on the proof's own copy |
| `note_failed`, `relaunch`, `DataPosition` | They write only the audit's notes |

**Test.** `tests/torch/test_ownership.py`.

**Cost.** Each save that a kill cut short stays on the disk until a person deletes it.
