# After a rollback, `verify --follow` proved one checkpoint and deleted its copy, for ever

**How it showed.** A run with three clean copies was rolled back to an earlier step. The follower proved that step again and again, and never the new branch.

**Found by** an independent tester who attacked [the fix of the follower's pruning](follow-deletes-earlier-training.md).

**Cause.** A restart's checkpoint is proved first. Its copy had led to three newer ones, those of the branch that was given up, and so was deleted at once.

**Fix.** The copy at which a proof of the newest checkpoint would begin is never deleted. Another tester showed that a lost checkpoint must not count as the newest.

**Test.** `TestPruningSparesTheCopyThatTheNextProofBeginsAt` in `internal/proof`.

**Cost.** One more copy on disk, until the new branch has one.
