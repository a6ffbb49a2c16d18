# A framework that woke in a save overwrote its successor's checkpoint

**Found by** an independent review of the core. [The fix for a woken job](a-woken-job-takes-its-run-back.md) left it open.

**How it showed.** A job hung as it began to write `step-4`, and was submitted again. The successor saved `step-4` and got its certificate. Then the first woke and finished its write, and the certified checkpoint was gone.

**Cause.** The framework chooses the path and does the writing, so the audit cannot stop it.

**Weighed, and not built.**

| way | why not |
|---|---|
| Move the unfinished folder aside | We did so already. It stops writes to open files, but the woken job opens others by name |
| Hard links, or files that are read-only | `open(..., "wb")` empties the linked file too. A rename, or root, ignores the mode |
| Ask for a successor before each `open` | PyTorch and safetensors open files in C++ and Rust. Python's audit hooks also tax every `id()`, for good |
| A watchdog in the old job | A frozen process's writer may wake before it |

**Fix.** The run's folder already notes each save that was left unfinished. A checkpoint under such a name is copied to `replayaudit-previous/`, by all ranks, and two hosts hash the copy. It is reported just before the original, so `resume` offers the original while that is intact. The copy stays as long as the original does.
A woken job that finds its successor also puts the differing files back from the copy, if the successor's manifest is still there.

**Tests.** `tests/torch/test_woken_jobs.py`.

**Cost.** A kill in a save looks like a hang, so that one checkpoint is written and read twice. A script with one name for all saves pays that at each, until a week after the successor began. A job that wakes later than that is not guarded against.
Nor is a report-only job, or one that ignores pins, since retention would keep no copy. If the copy has no room, the save stands with a warning.

**Still open.** If the hang was in the run's first save, the successor begins at step 0 and counts as other training. The woken job then keeps the name, and the successor's checkpoint is left only in its copy.

**Wrong guesses.** We let the copy go once newer checkpoints had certificates. An independent review then had a woken job spoil `Trainer`'s best model, which is kept for longer.
And we first took the week from the note's own date. `Upkeep` refreshes that at every save, so it never ran out.
