# `supervise` takes a hidden crash for a success

**Found by** an independent review of the operator's tools.

**How it showed.** The command ended in `| tee`, and a rank was killed at step 7 of 12. `supervise` exited with 0.

**Cause.** It went by the command's exit code, though the service knew that the job had not ended.

**Fix.** Once a job has trained under `supervise`, an exit with 0 counts only if the service has heard that it finished, or if rank 0 has noted that this start's script ended with no exception. Otherwise it is a crash.
The first fix took any reported end for enough. A second review showed that an exception reports one too, and so does the stop before a restart that dies in its set-up. A report-only job whose audit has stopped reports none, and was trained again and again.

**Test.** `TestAJobThatExitsWith0InTheMiddleOfItsTrainingIsStartedAgain`, and `test_only_a_script_that_raises_nothing_is_noted_to_have_exited`.

**Cost.** Such a crash takes `--grace` to notice. A script that leaves its loop by `os._exit`, without `finish`, is taken to crash. One that hides a failure in `sys.exit(1)` behind a pipe still passed, [until later](supervise-takes-an-early-exit-for-the-end.md).
