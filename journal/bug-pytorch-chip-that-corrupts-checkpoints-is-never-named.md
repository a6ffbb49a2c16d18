# Open: a chip that spoils a PyTorch job's checkpoints is never named or suspected

**How it shows.** Each such checkpoint is `tainted` and the job logs a warning, but it trains on, and its resume point does not move.

**Cause.** Nothing acts on a failed read-back, as [in the exact job before](bug-chip-that-corrupts-checkpoints-is-never-named.md).

**What was tried.** Nothing is built. The exact job's fix does not carry over: each rank writes some state that no other holds, and a script that changes a weight before a save
looks like a bad copy.

**Test.** `tests/torch/test_llama.py::test_a_chip_that_spoils_every_checkpoint_is_at_least_a_suspect` is an expected failure.
