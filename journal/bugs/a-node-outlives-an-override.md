# A node that outlived an override answered from what was lost

**How it showed.** An override lost the only repair and the only revocation. The nodes that had kept running still cleared the named host, and `revoke` through them reported success and recorded nothing.

**Found by** an independent tester of the operator's tools.

**Cause.** A node compared its memory only with the streams that the ledger listed, and so never with one that was lost whole. An override from an old disk could also take the revisions back, and the node then saw no change at all.

**Fix.** A process's revisions now begin a new epoch after an override, and the node then compares every stream that it has in memory. If any entry is gone, it drops its memory and reads the ledger again. Its part in the ledger goes on, so the cluster keeps its quorum. Before, a node that noticed a loss exited.

**Test.** `TestANodeThatOutlivesAnOverrideDoesNotAnswerFromWhatWasLost` in `cmd/replayaudit/override_test.go`, and `TestACopyThatMayNotContinueTheLastBeginsAnEpoch` in `internal/ledger`.

**Cost.** Such a node closes its public port for a moment, and does not answer until it has read the ledger.
