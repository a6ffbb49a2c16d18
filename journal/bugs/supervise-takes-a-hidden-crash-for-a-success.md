# `supervise` takes a hidden crash for a success

**Found by** an independent review of the operator's tools.

**How it showed.** The command ended in `| tee`, and a rank was killed at step 7 of 12. `supervise` exited with 0.

**Cause.** It went by the command's exit code, though the service knew that the job had not ended.

**Fix.** Once a job has trained under `supervise`, an exit with 0 counts only if the service has heard of its end. Otherwise it is a crash.

**Test.** `TestAJobThatExitsWith0InTheMiddleOfItsTrainingIsStartedAgain`.

**Cost.** Such a crash takes `--grace` to notice. A script that leaves its loop by `os._exit`, without `finish`, is taken to crash.
