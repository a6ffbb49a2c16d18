# A preempted job could not restart, or hung

**How it showed.** An independent review of a newcomer's use of `Trainer` sent SIGTERM under `enable_jit_checkpoint`. The checkpoint got no grade, or was certified with a marker that `Trainer` then deleted. In another review Slurm's warning hung Lightning, and an elastic job was refused once rank 0's machine was replaced.

**Cause.** Each rank saved wherever the signal found it. A restart was known only by rank 0's count.

**Fix.** The signal sets a flag, and the ranks agree on it and save between steps. The manifest takes the marker's place. Lightning's `hpc_ckpt` is resumed without the check of the data's position, as it would be unaudited. A job is a restart if it keeps one of its torchrun agents, and they or their counts have changed.

**Test.** `tests/torch/test_trainer_epochs.py`, `tests/frameworks/test_lightning_restarts.py` and `tests/torch/test_relaunch.py`.

**Cost.** With those options each step has one more small collective. The save waits for the step's end, and for an evaluation that is due.
