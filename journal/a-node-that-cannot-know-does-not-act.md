# A ledger node that cannot know does not act

Two known bugs had one cause: a node went on as if all were well where it had no way to tell.

## A skipped append

A member holds each append's fence against its own disk. If it misread both the head and the last entry, or if an older release had made
the append, it skipped that append without a mark, and answered as current for about three seconds. [The bug's entry](bugs/a-rotten-head-skips-a-verdict.md) has the earlier fixes.

| option | result |
|---|---|
| A tripwire that reads no value, and only asks whether the next entry exists | Tried before, and undone: it took an append after the right number and the wrong hash for damage |
| The same, and the proposer turns such a conflict down itself | **Built.** Every fence in the log was then once a head, so a failed fence without a next entry is always a skip. It does nothing for an older node's append |
| Answer stale while any member has an older release | Not built. Every upgraded node would be stale until the last one was upgraded, and so would fail `/readyz`, on which a rolling upgrade by Helm waits |
| Before an answer, hold the heads against the fences of the log entries that were applied since the last check | **Built.** A fence that held or met a conflict is never the head again, so one that still is shows a skip, whoever proposed it. A stopped disk was already checked so |

Raft keeps only the newest 1,000 entries in memory, so the check also runs four times a second. If entries were missed all the same, or came in a snapshot,
the tripwire covers those of this release. Only then does the third option apply: beside an older member, the node is stale until it has compared its progress with another's.
A member's raft ID shows its release, as the new ones come from a lower range. We first planned a field in the roster, but an older leader would drop it whenever it wrote one.

The log check would do without the tripwire on one node. We kept both, because the mark also travels with a copy of the database.

**Cost.** An append makes one local read fewer, and its tripwire is smaller. Each member decodes each log entry twice. etcd has no accessor for its log in memory, so we read a private field by reflection;
a version of etcd without it fails at the first start. A node of an older release still has the bug until it is upgraded, and so has a copy that is taken from it in those three seconds.

**Tests.** `TestASkipIsSeenThoughTheDiskReadsRightAgain` flips real bytes under a running node and flips them back, with and without a tripwire.
`TestBesideAnOlderReleaseUnreadEntriesAreStaleUntilTheCopyIsCompared` has the gap.

## A node without the list of revocations

A node that had lost its disk, and reached none that had the list, served a revoked operator and took her override.

| option | result |
|---|---|
| Nodes tell each other their lists, and an override names its giver | What we had. It fails if every node that answers has lost the list |
| Serve no credential until the ledger has been read | Rejected at first: nobody could ask why the node waits, or give the override |
| The same, but the refusal says why, as `/readyz` tells anybody, and the override is given in the node's data folder | **Built.** Whoever can write there could replace the ledger anyway |

The command leaves an empty file, and the node renames it to grant or refuse. We thought of a Unix socket, but its path may have only 107 bytes, and tools that copy a data folder stumble on one.
A request that an earlier process left is deleted at the start, so an old disk brings no override with it. The lists in the nodes' reports are gone.

Nodes must talk before any can read the ledger, so a node's credential is still served on the peer port, by the list on disk. Without TLS nobody can be revoked, and a waiting node answers as before.

**Cost.** An override needs a shell on a node's machine. Under TLS a waiting node gives no metrics, and `ledger members` prints each node's reason in place of its table. An idle node looks for the file once a second.

**Test.** `TestANodeThatLostItsDiskServesNobodyUntilItHasReadTheLedger`.

## What stays a limit

A replaced machine that is switched on again can count if no disk that answers remembers its successor. That takes two bad disks of three, and the disks then hold the very bytes of a sound cluster
after a power cut, which must start. To refuse a cold start whenever any disk is lost broke five tests of cold starts, and would make one lost disk need an override. Only memory outside the nodes could tell.

## Under faults

With both changes, `TestHistoriesAreLinearizable` passed with 100 faults on 3 nodes and 100 on 5 (seed 1, about 154,000 operations). A rolling upgrade under load from 325464a1 passed its test unchanged, with fresh answers from each upgraded node.
