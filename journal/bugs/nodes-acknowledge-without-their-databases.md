# Nodes acknowledged entries without their databases

**How it showed.** Two of three running nodes lost their `db`, and kept their logs. All three still counted as well, and a verdict was reported. It was lost with the third disk.

**Found by** an independent review of the fixes to the ledger.

**Cause.** In a cluster only the log was looked for, since the leader's snapshot may replace the database. And raft's messages passed no check, so [a node could vouch until its next look](a-node-without-files-stays-in-its-cluster.md).

**Fix.** A node checks both files before it answers an append, or calls an entry committed, and drops the message if that fails. The database may become another file only if the leader sent that one. Its count of commits may not fall, which shows an older copy that is written in place. A node without its files is not ready.

The review's script failed once more while this was being written, with all three nodes called well. That run had the earlier binary, and a fresh build passes. A log alone that is written over in place is still not noticed.

**Test.** `TestNodesWithoutTheirFilesMakeNoMajorityEvenForAMoment`, `TestALoneNodeWithoutItsFilesIsNotReady` and `TestAnOlderDatabaseThatIsWrittenInPlaceIsAReplacement` in internal/ledger/writer_test.go.

**Cost.** A listing and two small reads on each node for each batch of entries. Not timed.
