# Limits of the service that stay

**Found by** independent reviews, by reading. Each now has a test that shows it.

| how it shows, and why | what was tried | test |
|---|---|---|
| An origin's own service stopped with a conviction in its spool. Its heir is still `clean`, since only that service reads the spool | To doubt an heir for any record there mends the test. We did not keep it: a live origin keeps writing records, and a killed one can leave reports that never settle, so healthy heirs would be refused. That is by reading; the claims of a killed inquest did settle. [Mended since](../silence-is-not-a-pass.md), for findings alone | `TestEvidenceInAStoppedOwnServicesSpoolHoldsItsHeirBack` |
| A dissent at step 50, after 4,196 checkpoints, leaves nothing to offer, since the judge lists 4,096 | Keeping every 32nd older one gave step 32 in place of 49. That turns a refusal into an answer that is not the newest, so we did not keep it. It takes listing them again from the ledger | `TestKnownBugAFindingThatIsOlderThanTheListLeavesNothingToOffer` |
| Past 16,384 launches the oldest are joined, and share their doubts | Nothing: it bounds memory, and only adds doubt | `TestKnownBugTheOldestOfTooManyLaunchesShareTheirDoubts` |
| A cluster whose disks are all empty begins a new ledger | Mended since, by [a permit](../empty-disks-need-a-permit.md) | `TestAClusterWhoseDisksAreAllEmptyWaitsForAnOperator` |
| Clients, and a node without its disk, take a revoked node's key | A list outside the data folder [shut a restored cluster out](../a-high-water-mark-outside-the-disk.md#the-same-idea-failed-for-revocations). For clients [it takes a feature](../what-is-left-for-operators.md) | `TestKnownBugClientsAndEmptyNodesTakeARevokedNodesKey` |
| A node copies the whole ledger to rejoin, since its disk may have been rolled back | Nothing: it is speed work | `TestKnownBugANodeWithASoundDiskCopiesTheWholeLedgerToRejoin` |
