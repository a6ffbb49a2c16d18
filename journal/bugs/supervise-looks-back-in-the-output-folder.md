# `supervise` looked back in a framework's output folder

**How it showed.** With `--folder` set to a framework's output folder, as its help allows, every look back failed with "does not hold the run". The job then redid its steps from step 0.

**Found by** a test of `supervise` on a store. A file system had it too.

**Cause.** The replayers got the folder as it was typed, and not the audit's own within it.

**Fix.** They get the audit's.

**Test.** `TestASupervisorWaitsOutAnOutageAndLooksBackOnAStore`.

**Cost.** None.
