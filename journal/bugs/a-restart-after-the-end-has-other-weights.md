# A restart after the end of training had other weights

**Found by** an independent review of the frameworks, which killed a machine during a script's last test or export. `supervise` exited with 0 each time.

| how it showed | cause | fix |
|---|---|---|
| Lightning and `Trainer` trained on past an early stop | Neither saves that it has stopped | The adapter reads it from the stock callback's saved state |
| Lightning exported the raw weights in place of their average | A `fit` without a step calls no hook | The hooks of training's start and end are called, but no saver's |
| DeepSpeed's schedule warmed up again in mid-run | The script's `load_lr_scheduler_states=False`, meant for its base, was applied to the run's own save | Such arguments are dropped once the audit has replaced the base |

A checkpoint that the script names, a later phase and a report-only job go on as the framework has it.

**Tests.** `tests/frameworks/test_endings.py`.

**Cost.** To train on after an early stop, the script must name that checkpoint.

**Left.** A script's own callback that stops training is not known. `Trainer` still renews an unfinished patience at a restart, unless it has `restore_callback_states_from_checkpoint`.
