# A checkpoint that the script named was swapped for another

**How it showed.** An independent review of the frameworks' adapters had a Lightning script name one experiment's checkpoint, and it got another's. A DeepSpeed script got another tag than it named, and its universal checkpoint was not loaded at all.

**Cause.** Each adapter guessed when a path meant "the newest", and the restart guessed again. The DeepSpeed adapter read `latest` where the engine reads `latest_universal`.

**Fix.** Only the framework's own way to ask for the newest lets the audit choose. For `Trainer` that includes the result of `get_last_checkpoint`. Megatron-Core has no such way, and `last.ckpt` in another folder may be either. Those stand for the newest only if they are the newest save of the present training, or its origin.

**Test.** `tests/torch/test_choices.py`, and `test_lightning_restarts.py` and `test_deepspeed_restarts.py` in `tests/frameworks`.

**Cost.** A script that finds its newest checkpoint by code of its own is refused when that one is unusable, where it used to fall back.
