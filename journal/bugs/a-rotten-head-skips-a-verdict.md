# A node whose stream head had rotted skipped a verdict, and answered as if current

**How it showed.** One bit of a stream's head was flipped on a follower's disk just before a verdict. That node cleared the named host, and its answer was not stale. If the bit was right again a moment later, it did so for good.

**Found by** an independent tester of the operator's tools.

**Cause.** Each member holds an append's fence against its own disk, so that one skipped the append. Its revision did not grow, so no read looked at the heads. Members never compared themselves.

**Fix.** A read's barrier checks the heads whenever the log has grown. It reads them as a fence does: a first try used the ordinary read, and failed, because etcd's cache still had the sound value.
For damage that passes, members tell each other their log index and revision, at least every two seconds. One that has fewer revisions for its index takes a new copy, and so does one whose own append fails on a fence that should have held.

**Test.** `TestNoBarrierPassesASkippedAppend`, `TestAMemberThatHasSkippedAnAppendTakesANewCopy` and `TestMembersCompareTheirProgressWhenOneAsksAnother` in `internal/ledger/skips_test.go`.

**Cost.** A read that follows an append checks every head once more. A node's report has a new field, `progress`, which older nodes ignore.

**Since.** If the bit was right again before the next read, the node still answered wrongly for about three seconds. So each append now has a tripwire: a member whose fence fails, though the stream's entries end just where the fence says, puts a value in the head that fails its checksum. Its revision grows, its answers are stale, and it takes a new copy. No sound member can meet that condition, whatever the proposer believes (`TestASkipLeavesAMarkThatOutlastsTheDamage`, `TestEveryAppendCarriesThatTripwire`). It costs one local read and about 300 bytes of log for each append. It is in the branch of etcd's transaction that older nodes apply but do not decode.

Another tester found that every waiting reader checked all heads by itself. With 12,000 streams and 512 readers, two thirds of the answers were stale. Readers now share one check (`TestReadersThatComeTogetherShareOneCheckOfTheHeads`).

**What is left.** If the head and the last entry are both misread, or an older node made the append, there is no mark. Damage that passes is then found only by the comparison, after about three seconds. `TestKnownBugASkipThatLeavesNoMarkPassesForCurrent` shows that a read's barrier passes in both cases. A fence and a tripwire that are one bit off stand in for the wrong reads.

We tried a tripwire that asks only whether the last entry exists and the next does not. It marked the double misread. But it also took a plain conflict, an append after the right number with another hash, for damage on a sound node, so we undid it. An older node's append has no tripwire at all, and its failed fence looks like a conflict. That case ends once every node is upgraded.

**Closed** by [a later rule](../a-node-that-cannot-know-does-not-act.md): that tripwire is back, with the check that it lacked, and a node holds its heads against the log.
