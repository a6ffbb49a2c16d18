# `supervise` gives up on a job that saves under one name

**How it showed.** After three crashes it says that there is no newer checkpoint, though each start had certified one.

**Cause.** It tells checkpoints apart by their path alone.

**Fix.** It compares their steps too.

**Test.** `TestASupervisorKeepsOnWithAJobThatAdvancesUnderOneName`.

**Cost.** None.
