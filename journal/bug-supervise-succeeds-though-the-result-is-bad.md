# Open: `supervise` can exit with 0 for a bad result

**How it showed.** It did so for a tainted job that had reported to a service of its own, and for a job that it had stopped because its checkpoints were withdrawn.

**Cause.** It takes a run that its service does not know for an untainted one, and after the job's end it does not look at what is withdrawn.

**State.** Not mended yet; nothing has been tried.

**Test.** `TestKnownBugASupervisorCallsAJobThatItKnowsNothingOfASuccess` is an expected failure.

**Cost.** Check `replayaudit resume` after a supervised run.
