# A restart or a repair lost a count in the script's own `training_step`

**How it showed.** An independent tester of the fixes found it. A subclass of `Trainer` warmed a gradient up by a count of its calls. After a restart it had counted one too few, and `verify` made the wrong weights `clean`.

**Cause.** The audit puts the script's variables back before a rerun, and the adapter undoes what a rerun writes in the trainer. If the job went on from that rerun, neither run had counted.

**Fix.** A job whose script overrides `training_step` never trains on a rerun. And any job keeps a restart's first run if the second left the same gradients.

**Test.** `test_no_repair_or_restart_loses_a_count_in_training_step` in `tests/torch/test_trainer.py`.

**Cost.** A fault stops such a job even with `on_error="repair"`. Its samples miss an error in adding up gradients, and certificates say so. A library's subclass is not affected.
