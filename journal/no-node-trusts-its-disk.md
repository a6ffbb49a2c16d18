# A raft identity lives for one run of one process

## The problem

etcd trusts a member's disk. We staged it on 3.6.18 (`TestStockEtcdLosesAnAcknowledgedWrite`): "guilty"
is acknowledged by two of three, one of them goes down, and the other returns with an empty or an old
disk. In both cases the cluster then accepted "innocent" for the same key. Our own first ledger
(53d216a) started etcd in the stock way, so that the service had something to build on.

An old disk cannot be recognised, so every restart has to be treated as one.

## Options

Only the last was built. The others failed on paper and have no numbers.

| option | why not |
|---|---|
| Keep the ID; before starting, adopt the best log and term among enough peers | Simplest, and never changes the members. But with five nodes and one silent, the silent one may hold our forgotten vote for a term that nobody else has seen, and we could vote twice in it. Jumping to a random high term avoids the double vote, but not the broken promise to refuse older leaders |
| Keep the ID, and filter votes until caught up | etcd builds its transport inside `NewServer`, and receives on connections that it dials itself. There is no place to put the filter |
| Remove, add as a learner, promote (the starting design) | The seat is vacant for the whole copy. If the learner dies, it cannot be promoted, and no other node may be taken out. And it does nothing for a cold start |
| Cold start by `force-new-cluster` | It drops entries that are acknowledged but not yet known to be committed, and passes through a cluster of one |
| Trust a disk that was shut down cleanly | Helps no crash, and adds a second path |
| **A new ID at every start. The leader swaps it in; the node copies the database before it runs raft. With no quorum, the best of all disks founds a new generation, and the others copy in the same way** | Chosen |

The seat is vacant only between two log entries. First start, cold start, restore and override are one
code path, and a node never opens its old disk with etcd, so a damaged one cannot crash it there.

## What it costs

Medians of 3, on 32 cores with a load average of 60 to 110 from other work; 1 KiB entries.

| entries | rejoin | cold start |
|---|---|---|
| 1 MiB | 0.49 s | 1.3 s |
| 100 MiB | 1.6 s | 3.7 s |
| 1,000 MiB | 7.9 s | 30 s |

Past about 3 GiB a rejoin would miss its 30 s. The remedy, not built, is to keep the old disk's entries
where their hashes match the leader's, and copy the rest.

It also costs availability: of three nodes, one down and one restarted means no service. Comparing
fewer than all disks cannot be proved safe: the silent node and a minority of old disks together make
up a quorum.

A follower served 44,000 barriers and 5,400 appends a second to 64 callers.

## The election timeout

| timeout | leader killed to next acknowledgement, median / worst of 30 | needless elections in 60 s, two cores shared with 32 busy loops |
|---|---|---|
| 0.3 to 0.6 s | 0.38 / 0.56 s | 0 |
| **0.8 to 1.6 s** | 0.98 / 1.26 s | 0 |
| 1 to 2 s | 1.26 / 1.68 s | 0 |

We expected the shortest to flap on starved cores, and it did not. We still left slack, because etcd
sends no heartbeat while it waits for `fsync`, and we did not measure slow disks. A leader whose process dies
is now [replaced without the timer](reads-through-an-election.md).

## Caught on paper

- **Asking each node once is not enough.** One can answer early, join another founder and acknowledge
  entries. Hence the second survey, and the busy flag.
- **A new generation must not outrank the old by being newer.** A founding that never got a quorum would
  leave a disk that beats real entries. It now inherits its source's position.
- **Removing before adding is wrong for four nodes**: three voters have a quorum of two.
- **etcd's quota alarm** refuses entries after they are in the log, so replaying that log at a cold start
  could apply a refused append and fail an acknowledged one. We check the quota before proposing. Its
  corruption alarm would stop every node for one bad disk; our chains let that node leave alone.
- **etcd answers 403 to a message for the wrong ID, and a sender that gets 403 shuts down.** With new IDs
  at old addresses that would stop healthy nodes, so we turn it into 404.
- **Request IDs hold only 16 bits of the member ID.** Tickets that clash there are drawn again.

## Caught by tests

- **A healthy node called itself damaged.** A rot test failed because its rot was not seen. We blamed
  etcd's read cache, wrongly: bbolt had copied the tiny bucket into memory. But reading that code showed
  that the cache does outlive a commit, so a range returns the last writes twice. A test confirmed it
  ("revision 3 follows 32"). A backup taken at that moment would have taken its node out.
- **A follower refused appends for good after a raft snapshot**, with "too many requests". etcd does not
  move its applied index on a snapshot, thinks itself 5,000 entries behind, and proposes nothing; an idle
  cluster never corrects it. It now proposes a harmless change of members, which is exempt.
- **The random campaign was too kind.** A mutant that cold-starts from a mere majority survived it, since
  every node came back within a second or so. With a new fault, in which those who remember return last, it is caught.

## Evidence

`make mutants` plants six bugs in the ledger, and the tests catch each. Of 882 disks with a flipped bit,
a zeroed sector or a cut, 379 were called damaged, and none claimed to be current while lacking an entry.

| campaign | faults | acknowledged appends | lost, or not linearizable | all serving after the heal, median / worst |
|---|---|---|---|---|
| 3 nodes, before the new fault | 200 | 55,103 | 0 | 1.1 / 7.5 s |
| 5 nodes, before the new fault | 200 | 81,636 | 0 | 0.6 / 7.6 s |
| 3 nodes, seed 3 | 300 | 88,694 | 0 | 1.3 / 7.5 s |
| 5 nodes, seed 3, second try | 300 | 133,942 | 0 | 1.0 / 9.3 s |

The first 5-node run of seed 3 stopped after 13 minutes, before its history was checked. Another test process
took the port of a node while it was down, so it could not return, and the rest rightly waited. Each
test process now has a loopback address of its own.

These kill processes, so the page cache survives. They do not test that the right things are synced.

## Who must answer, and what a node does by itself, in 0.4.0

- **With no quorum, every disk is compared,** and the log that ends last starts a new generation. All must answer, because the silent node may be the only one that remembers.
   That includes the nodes in `--cluster` that the best disk has never heard of, since it may date from before they joined. Those that it records as removed may stay silent, while its voters outnumber them and all have their disks.
   They may have been added again since, so such a cluster grows by two only once every member has recorded that it grew by one.
   A member answers from the address that the best disk has for it, or with a disk of this ledger from one that it never had. A machine that it replaced does not count.
   The best log must also reach every node's high-water mark, and empty disks begin a ledger only after `ledger init`.

| what happened | what the cluster does | what you do |
|---|---|---|
| A minority is down, paused or cut off | Carries on. Cut-off nodes take no evidence, and mark their answers as stale | Nothing |
| A node returns, with its disk intact, old, damaged or empty | The leader admits it; it copies and checks the ledger, then votes and answers | Nothing |
| Every disk is empty | Waits, since they may be lost ones | For a new service, `replayaudit ledger init --data DIR` on any one node, before or after it starts. That holds for an hour, and works once. Never put it in a start script |
| A power cut of all | Waits for **every** node that is a member or in `--cluster`, compares their disks, starts from the best | Start them all |
| A majority has restarted or is down, and some node stays away | Waits for that node | Bring it back, on an empty disk if its own is gone. An empty disk at a new address, or any at an address that the node has left, needs an override |
| A majority of the disks is empty or damaged, or all are older than a node's high-water mark | Waits | Find a disk, or override or restore |
| Bytes rot under a running node | Reads check their hashes, and all entries are checked every 10 minutes. The node leaves, and is readmitted with a good copy | Look at that disk |
| A running node's log or database is deleted, or its storage is away | The node acknowledges nothing more, leaves within about a second, and says why. It joins again once its files are back | Put them back, or restart it |
| Less than 128 MiB is free | That node refuses appends and hands over the lead | Make room |
| The quota is reached (`--quota-gib`, 8) | Appends fail. Reads go on, but resume points and verdicts are marked stale. `status` reports trouble from 90% | Restart the nodes one at a time with a larger one |
