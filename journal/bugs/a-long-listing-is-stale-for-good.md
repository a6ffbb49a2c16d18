# A long run's listing was stale for good

**Found by** an independent review of the core, on slow and hung storage.

**How it showed.** With 100 checkpoints and 2 to 10 ms for a call on the storage, `checkpoints` exited with 5 however long it waited. `supervise` never started the job, and a new run was refused a clean origin.

**Cause.** An answer looked at each checkpoint in turn, and ran out of patience. Such looks are too quick to be swept, and had expired by the next answer.

**Fix.** A page's looks all begin before the answer waits for any.

**Test.** `TestALongListOnStorageOfMiddlingSpeedIsSeenWithinOneAnswer`.

**Cost.** Up to 1,000 calls on the storage at once.
