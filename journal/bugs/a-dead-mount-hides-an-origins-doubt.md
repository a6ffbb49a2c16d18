# A dead mount hid an origin's doubt

**Found by** an independent review of the ledger and the judge.

**How it showed.** One node's mount of a one-machine run hung. That run then named a chip, and the node went on offering its heir's checkpoints.

**Cause.** The node used what it had last seen, and dropped the stale mark for callers that read the folders themselves. But those read only the folders of runs that the ledger knows.

**Fix.** An answer is stale for every caller while it lacks a recent look at another service's origin. The caller then asks another node.

**Test.** `TestAnAnswerIsStaleOnceTheFolderOfAnotherServicesOriginHangs`.

**Cost.** If that folder hangs on all nodes, `resume` cannot tell.
