# A crash after the advised path sent `supervise` back

**How it showed.** After a restore an exact job was given step 100, and crashed before its next checkpoint. `supervise` restarted it from the backup's step 40.

**Found by** an independent review of the operator's tools.

**Cause.** It looked for lost checkpoints only beyond the newest attempt that the service had heard of, and a person's path held for one start.

**Fix.** It also stops if the newest attempt has passed two ungraded checkpoints of one attempt, or the one that was given, without saving its own before them. The path holds through a crash on the same hosts.

**Test.** `TestACrashAfterAPersonsPathDoesNotGoBackToTheLastGrade`.

**Cost.** If a host has to go before the next checkpoint, a person must give the path again.
