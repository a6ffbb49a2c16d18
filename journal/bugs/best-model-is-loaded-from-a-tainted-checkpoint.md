# The best model was loaded from a tainted checkpoint

**How it showed.** A bit went wrong on its way to the disk. The audit tainted that checkpoint, `load_best_model_at_end` loaded it, and the
script exited with 0.

**Cause.** Nothing looked at what `Trainer` loads once training is over.

**Fix.** Two hosts hash it first. If it is damaged, ungraded or not in the job's past, `train` raises `SetupError`, and a report-only job
logs an error. Ending on other weights than were asked for would be a guess.

**Test.** `tests/torch/test_keeping.py::test_a_corrupt_checkpoint_is_not_loaded_as_the_best_model`

**Cost.** Two more readings of one checkpoint. If an old best checkpoint is bad, the job can end only without `load_best_model_at_end`.
