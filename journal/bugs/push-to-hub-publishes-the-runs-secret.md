# `push_to_hub` published the run's secret, its ledger and real training inputs

**How it showed.** A `Trainer` job with `push_to_hub=True` sent 85 of the audit's files to a mock of the Hub.

**Found by** an independent review that followed a newcomer's week.

**Cause.** The audit's folder lies in `output_dir`, and `Trainer` uploads all of that but `_*` and `checkpoint-*`.

**Fix.** `torch/uploads.py` has one rule for what is the audit's: its default folder, the checkpoints that it has moved aside, and any folder that looks like a run's or a spool, whatever its name.
It wraps each uploader as that is imported. A folder that the script names itself, such as a clean copy, is still uploaded.

| place | takes | now |
|---|---|---|
| `push_to_hub`, at each save and at the end | `output_dir` | Guarded |
| Comet's `log_assets`, DagsHub's `log_artifacts`, DVCLive's `log_model="all"` | `output_dir` | Guarded. Each was tried once with the real package, and no server |
| `hub_strategy="checkpoint"`; W&B, MLflow, Neptune and ClearML under `Trainer`; Lightning's loggers | A checkpoint, or a temporary folder | Sound: a manifest has no secret |
| TensorBoard; TorchTitan's, DeepSpeed's and Megatron-Core's loggers | Only metrics | Sound |

**Other options.** A default folder beside `output_dir` would also escape `rsync`. But it breaks every documented command, and a container may have only `output_dir` on lasting storage.
A name that begins with `_` mends only the Hub.

**Test.** `tests/torch/test_uploads.py`.

**Cost.** One more listing of the folder for each upload. Tools outside the job's process must still be told to leave the folder out.

**What the fix broke.** `after_import` changed a module's loader, and pytest has one loader for all of the Hub's client, as a zip has. So other modules were wrapped too, and the import failed. It now checks the name; see `tests/torch/test_imports.py`.

**A later file.** `refused-run.json`, the copy of `run.json` that a lost secret leaves, is private too. `test_the_hub_gets_the_scripts_files_wherever_the_audits_are` fails without it.
