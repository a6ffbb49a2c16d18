# A high-water mark outside the disk

## The problem

Two known losses had one cause. A cluster whose disks were rolled back started without its later verdicts. And with one disk lost and one rolled back,
[a replaced machine](bugs/replaced-machine-answers-for-its-successor.md) completed a cold start while its successor, which held everything, was off.
We had argued that both look just like a power cut. That is true only of the data folders.

## Options

| option | result |
|---|---|
| Refuse a cold start if any disk is lost | Tried earlier: five tests of cold starts failed, and it does nothing if all are merely old |
| A name never goes to another address, so every `--cluster` lists a successor before it votes | Built, and undone. With one of three machines dead, each of two restarts is an outage. The documented replacement was refused, a recorded load test hung on that, and five tests could no longer be staged. It did nothing for rolled-back disks |
| The same, with `--cluster` read again from a file | On paper: no outage, but the documented order is still refused |
| The old machine notes that it was replaced | On paper: it is usually dead by then |
| Each node notes its successors' addresses outside its data folder | On paper: the next row is no larger, and covers roll-backs too |
| **Each node notes, outside its data folder, how far the log is committed. A cold start waits unless the best disk is as far** | Chosen. It mends both, and a replacement costs what it did |
| Agents or runs' folders remember the ledger's head | Not built. They call only after the start, and none need run, so wrong answers come first. Any host could also stop the service with a made-up head, unless heads were signed |

## Why it stops no sound cluster

A mark is a committed position, so a majority of the logs reach it. While bad disks are a minority, the best log does. An override lengthens the history and a restore begins
another, so old marks do not hold against them, and nobody has to find and delete a file.

An independent review then brought back a data folder from before a restore, and lost a verdict: no mark held against another history.
A used disk now waits if as many marks are of other ledgers as of its own. Marks of two histories cannot be ordered without a clock, so they are counted.
A node marks a new history as it starts, so that a kill just after a restore holds nothing up.

Our first draft was wrong here. It marked a member's commit index once `caughtUp` was set, which also happens when the member stops. But a node that begins a generation counts its
whole log as committed, with entries that no other disk has. Had it lost its disk before the others copied it, its mark would have held them up. We saw that by reading. A member now marks only once it has been ready.

No append waits for the mark, so a home on slow storage delays none. It is written in place, without `fsync`, at most ten times a second, and not at all while idle. We did not time it.
A mark that lags only misses a roll-back of that length.

`ledger add` moves a name to a new address only if another member keeps a mark, or lists that address. So no successor votes that only the data folders know of.

## What is left

If whole machines are rolled back, or lost, their marks go with them, as their command lines would. Every byte is then that of a power cut, which must start by itself.
Under the Helm chart a mark lasts only as long as its pod; a second volume claim would have made `helm upgrade` fail, since those cannot change.
`TestKnownBugMachinesThatWereAllRolledBackForgetTheirVerdicts` is the fix's own test with the mark removed.

## The same idea failed for revocations

A node without its disk takes a revoked node's key until it has read the ledger. We kept its list of revocations beside the mark, and ran the 13 tests of revocations.
The node then refused that key. But `TestARestoreNeedNotShutOutCredentialsThatAreNewerThanItsBackup` failed: the old lists outlived the disks, refused the nodes' new keys, and the restored cluster never started.
A stale mark can be told from a restore, but a list must be used before any report can be read. It would also do nothing for a new machine, or for a client. Undone.

**Tests.** `internal/ledger/high_water_test.go`, `TestAReplacedMachineDoesNotCountThoughNoDiskOrCommandLineRemembersItsSuccessor`, and `TestANodeWhoseDataFolderWasRolledBackClearsNoHost`.

## Under faults

With a mark on every node, `TestHistoriesAreLinearizable` (seed 7) passed 100 faults on three nodes, and its sibling 50 changes of members. On five nodes it **failed** after more than 75 faults:
five running members elected no leader for 30 s. No mark had held anything up, and the log has none of its messages. Other work had the machine at a load of about 240, and the kernel's I/O pressure
suggests a stall of about that length, in which no vote can be synced. To test that, we ran the same seed once with the disks in memory, at a load of 200 to 570. It passed all 100 faults, with 32,541 acknowledged appends.
That supports the stall, and does not prove it, since timing is real.
