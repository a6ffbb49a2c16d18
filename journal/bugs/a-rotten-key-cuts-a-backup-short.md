# One rotten bit under a running node cut a backup short

**How it showed.** With one bit flipped in the key of a row of a running node's database, `ledger backup` saved 11 of 48 records and exited with 0. `ledger verify` passed both the node and the file. After a restore, `check` passed a named host.

**Found by** an independent tester of the operator's tools.

**Cause.** The walk reads ranges of revisions, and a range ends at the first key beyond it, even a rotten one. Any first part of the revisions has chains that hold, and nothing looked at where the walk had ended.

**Fix.** The last range has no end, so the rotten row is read, and is damage. A walk that still ends before the revision that the node had applied fails too. That alone does not condemn the disk, as a database from the leader may just be taking its place.

**Test.** `TestARottenKeyDoesNotCutAWalkShort` in internal/ledger/scan_test.go.

**Cost.** A backup from a node that is just taking a database from the leader can fail, and must be asked for again.
