# Open: a named chip's earlier error is recommended

**How it showed.** A chip erred where no check looks, and was named for another error some steps later. `resume` gave a checkpoint that held
the first error, and exited with 0.

**Cause.** A naming only marks the chip's unproved checkpoints as doubtful, and leaves them on offer.

**Fix.** None has been tried yet. The plan is to recommend only a checkpoint with no unproved step of that chip, and to take a doubtful one
only on an explicit option. Until then, run `verify` on a doubtful checkpoint before trusting it.

**Test.** `tests/torch/test_named_chips.py::test_no_unproved_step_of_a_named_chip_is_recommended`, which is expected to fail.
