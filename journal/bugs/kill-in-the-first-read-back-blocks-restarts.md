# A kill in the first checkpoint's read-back blocked every restart

**How it showed.** A framework's job was killed as its first checkpoint was read back, or before that was reported. Each restart was refused until a person set `from-scratch`.

**Cause.** [The note of a failed save](failed-first-checkpoint-blocks-restarts.md) was taken back before the read-back, so the step log stood for a checkpoint that never got a certificate.

**Fix.** The note stands until all hosts have spooled their reports. If a restart finds only such a save, and its files are whole, it asks the service. It resumes from one that is certified. Otherwise it moves the files aside, and begins at step 0.

**Test.** `test_a_kill_as_the_first_checkpoint_is_certified_costs_only_time` and `test_a_trainer_that_is_killed_before_it_reports_its_first_checkpoint` in `tests/torch/test_restarts.py`.

**Cost.** One more barrier in each save.
