# Stock options kept a framework's healthy run from being proved

**How it showed.** An independent review of the frameworks' adapters proved healthy runs, one checkpoint after the other. Each row below was withdrawn, refused or tainted, or crashed.

**Cause.** The verifier did not begin as the run had gone on.

**Fix.** Each cause is mended. A restarted `Trainer` job still resets its callbacks, as it does unaudited.

| job | what changed |
|---|---|
| `EarlyStoppingCallback` | A verifier restores the callbacks, and resets them wherever the run was restarted |
| A save before an epoch's evaluation | A verifier makes up that evaluation |
| A callback that changes weights after a save | A verifier commits the step at that save, as the run did |
| `eval_on_start` | A verifier skips it at a copy, unless the run was restarted there |
| A mixture of experts | It is loaded with the model's own `generation_config` |
| Lightning with loader workers | A restart sets the samplers' epoch before the workers fetch |
| A `Path` among hyperparameters | It may be read back |
| `Tuner.lr_find` | The search runs outside the audit, and so does not take the verifier's order |
| An earlier phase in the same script | The proof is refused |
| A start from another run's clean copy, or from its weights | The first proof loads that origin |

**Test.** `tests/torch/test_trainer_epochs.py`, and `test_lightning_restarts.py` and `test_deepspeed_restarts.py` in `tests/frameworks`.

**Cost.** A `Tuner`'s trial steps are not audited. DeepSpeed still saves no random state: one that is compared would withdraw unseeded scripts, and one that is not would be unchecked in a clean copy.
