# A verifier on another machine could overwrite the run's files

**How it showed.** By reading, in an independent check of the promises. Under `srun`, `ssh` or a container's daemon, a script that wipes its output before it imports the library, or that lacks the launcher, changed the run's checkpoints.

**Cause.** The command's private view of the files does not cross machines, and a worker entered its own only as it imported `replayaudit.torch`.

**Fix.** The package installs a `.pth` file. A Python that starts with `REPLAYAUDIT_RESUME=verify-only`, outside a view, starts again inside one. If it lacks `REPLAYAUDIT_VERIFY`, or cannot mount, it exits before the script's first line.

**Test.** `tests/torch/test_remote_verifiers.py`, whose processes get only the variables. No second machine was used.

**Cost.** Each Python of that environment looks up one variable as it starts.

**What is left.** A shell's own commands [now get a view too](../a-view-for-remote-shells.md), if `LD_PRELOAD` reaches them. A job that gets neither variable has the same command and environment as a restart, so nothing can tell them apart.
