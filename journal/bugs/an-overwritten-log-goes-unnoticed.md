# A node acknowledged entries into a log that had been overwritten

**How it showed.** An older copy of raft's log was written over a running node's, as `cp` or `rsync --inplace` does. The node went on acknowledging. etcd appends at its own offset, after a gap of zeros, and the next start stops reading at that gap. What the database had not yet committed, up to a second's entries, was then only in the part that nobody reads.

**Found by** an independent review of the ledger's fixes, as a lead. We reproduced it.

**Cause.** The check of a node's files compared the log's inode, which such a copy keeps.

**Fix.** The node follows the log after each of raft's writes, and remembers the last record's place and checksum. Each check reads that record again, and a write after which the log has not grown counts as a replacement too. The file's size says nothing, as etcd allocates it beforehand. Its own offset is behind a lock that it holds during `fsync`, so reads would have waited for the disk.

Two leads in the same check were mended with it.

- **A node that was out of descriptors dropped raft's messages,** and answered nobody, because each check opened two files. They now stay open.
- **Two snapshots of one index could stop a node for good.** etcd tests for the first one's file and then renames the second over it, so a database could arrive whose inode we had not noted. We now expect a path and no inode, and only once raft has accepted the snapshot. We staged the renames; we did not get etcd to race.

**Test.** `internal/ledger/open_files_test.go`.

**Cost.** Two descriptors, and one small read for each entry. A check no longer lists a folder. Damage before the last record, or in an earlier segment, still shows only at the next start, as a damaged disk.
