# A node whose stream head had rotted skipped a verdict, and answered as if current

**How it showed.** One bit of a stream's head was flipped on a follower's disk just before a verdict. That node cleared the named host, and its answer was not stale. If the bit was right again a moment later, it did so for good.

**Found by** an independent tester of the operator's tools.

**Cause.** Each member holds an append's fence against its own disk, so that one skipped the append. Its revision did not grow, so no read looked at the heads. Members never compared themselves.

**Fix.** A read's barrier checks the heads whenever the log has grown. It reads them as a fence does: a first try used the ordinary read, and failed, because etcd's cache still had the sound value.
For damage that passes, members tell each other their log index and revision, at least every two seconds. One that has fewer revisions for its index takes a new copy, and so does one whose own append fails on a fence that should have held.

**Test.** `TestNoBarrierPassesASkippedAppend` and `TestAMemberThatHasSkippedAnAppendTakesANewCopy` in `internal/ledger/skips_test.go`.

**Cost.** A read that follows an append checks every head once more. A node's report has a new field, `progress`, which older nodes ignore.

**What is left.** If the bit is wrong for the append and right again before the next read, the node can answer without that append for about three seconds. Nothing on the node shows the skip, so only a comparison with another node at every read would close that.
