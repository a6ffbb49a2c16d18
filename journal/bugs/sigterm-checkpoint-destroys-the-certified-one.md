# Trainer's checkpoint on SIGTERM destroyed the certified one

**How it showed.** With `enable_jit_checkpoint`, a save in step 5 wrote over checkpoint-4, and the job could not resume.

**Cause.** A save in mid-step moved only single files aside.

**Fix.** Folders are moved too. `Trainer` skips the save if the good checkpoint of that step is there, since ranks may get the signal at
different times.

**Test.** `tests/torch/test_keeping.py::test_a_save_in_mid_step_leaves_the_certified_checkpoint_of_that_name`

**Cost.** None. A save in mid-step still gets no grade, so a restart repeats the steps since the last certified one.
