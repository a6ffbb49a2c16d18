# A damaged `secret` made the folder another run

**How it showed.** After one flipped bit and one restart, `resume FOLDER` exited with 4, on which `train.sbatch` began at step 0.

**Cause.** The run's ID comes from the secret. The job derived a new one and overwrote `run.json`, the only note of the old.

**Fix.** If the run has begun and the secret does not give the label's ID, the job refuses, leaves the label, and says how to go on.

**Test.** `test_a_damaged_secret_does_not_make_the_folder_another_run` in `tests/library/test_identity.py`.

**Cost.** None.
