# A moved checkpoint was taken for a second job

**How it showed.** In an independent review, a TorchTitan job began again, and moved the earlier training's last checkpoint aside. `status` and `resume` then said that two jobs may be training.

**Cause.** A moved checkpoint is certified again in its new place, so an older attempt seemed to have gone on.

**Fix.** Moved checkpoints do not count. A second job that saves under one name still shows by its newest.

**Test.** `tests/torch/test_keeping.py::test_moving_an_earlier_attempts_checkpoint_is_no_sign_of_a_second_job`

**Cost.** None.
