# Open: `supervise` gives up on a job that saves under one name

**How it showed.** After three crashes it says that there is no newer checkpoint, though each start had certified one.

**Cause.** It tells checkpoints apart by their path alone.

**State.** Not mended yet; nothing has been tried.

**Test.** `TestKnownBugASupervisorGivesUpOnAJobThatAdvancesUnderOneName` is an expected failure.

**Cost.** A person must start it again. Nothing is lost.
