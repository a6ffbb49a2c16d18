# A kill while a checkpoint was moved aside blocked restarts

**How it showed.** After a kill in the move no certificate fitted any file. A leftover `.audit` folder crashed every later save.

**Cause.** The older copy was deleted first, and the move was reported last, always to the same place.

**Fix.** The new place is reported first, and one rename takes the checkpoint there, so one of two certificates always fits. The service
counts a copy as lost even if its whole folder is gone.

**Test.** `tests/torch/test_keeping.py::test_a_job_that_dies_as_it_moves_its_only_checkpoint_can_be_restarted`, and
`test_a_copy_that_was_deleted_by_hand_is_not_offered`

**Cost.** After such a kill, `checkpoints` lists a copy that never came to be, as missing.
