# `supervise` called a doubtful result a success

**How it showed.** Another run named one of a supervised job's chips just before the job ended. `supervise` exited with 0, though `resume` gave none of the job's checkpoints.

**Cause.** After the job it looked for this run's verdicts, a taint and a withdrawal. It did not look for any other doubt, such as that about a lone suspect.

**Fix.** If a checkpoint of the job is in doubt, it exits with 1 and gives the two ways on. With `--accept-doubtful` it warns.

**Test.** `TestASupervisorCallsNoDoubtfulResultASuccess`, in `cmd/replayaudit/doubts_test.go`.

**Cost.** A job that got past a lone suspect's error no longer ends with 0, unless it is verified or the doubt is accepted.
