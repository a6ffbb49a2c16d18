# One flipped bit between two nodes damaged the ledger on every disk

**How it showed.** Without TLS, a follower's proposal was damaged on its way to the leader. No node served again, and the advised override started an empty ledger.

**Found by** an independent review of the ledger under faults of the network.

**Cause.** Raft's messages had no checksum. Entries have hashes, but those are checked only once an entry is committed.

**Fix.** Without TLS, raft's streams and posts go through `internal/checksum`, as all other calls do. A snapshot does not: it reaches one follower, whose hashes show the damage. An override now refuses to start an empty ledger in place of damaged ones, and points to `ledger backup --data`. A checksum in a spare field of the message would not do, as etcd's compact encoding of appends drops it.

**Test.** `TestADamagedProposalReachesNoDisk` and `TestAnOverrideStartsNoEmptyLedgerInPlaceOfDamagedOnes` in `internal/ledger`.

**Cost.** A CRC and 8 bytes for each write between nodes, without TLS. Not measured. Older nodes take part unchecked.
