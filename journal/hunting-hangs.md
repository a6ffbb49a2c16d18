# Hunting hangs, and combinations nobody wrote

Three things were unexplained, each because its logs were gone. So first, a drill that reaches its time limit now has every
process write its stacks, and `make detection` keeps the folder of a job that did not finish.

## The drill that never ended

[One of 400](baseline.md) hung, on machines whose kernel handed out the ports that the drill had chosen. Three others there lost
a node's port that way, and a drill has six of those to one for the trainers' coordinator. We took the coordinator's port on purpose,
and got the symptom: rank 0 called the failed `bind` a lost peer, exited, and was restarted for ever, while the others waited their
hour. It now gives up after 30 s and says why. The ports had been moved already. That this was the cause is likely, and cannot be proved.

## The 18 s heal

It comes back at will when the machine is starved. Six seeds of `make chaos` on each size of cluster, on 16 cores at a load
average near 170, gave ten gaps of 15 to 28 s between clean checkpoints. Three seeds failed the limit of 20 s.

- In most, **the job wrote no checkpoint**, or wrote one only as the next fault came: two or three worker faults in a row, each costing a restart of 4 to 7 s
  at that load. The clock runs on through later faults. The certificate mostly followed the next checkpoint within a second.
- One was a bug in the drill's scheduler. It should wait 4 s for the newest checkpoint's certificate, but counted 50 ms for each
  answer however long that took, and waited 18 s. It now counts the time.

After that fix, seeds 2 to 5, which include the three, passed on both sizes: 608 faults, and at most 7.9 s. But those cores were
less busy too, and on cores as starved as before the limit would probably be missed again. The original run's logs are gone, so we cannot say which it was.

## The ledger's tests under load

With six copies of the suite under the race detector on 8 shared cores, four tests timed out and a fifth crashed.
We took it all for starvation. **A wrong guess**: one was a bug in the node, and three were faults of the tests.

- **A spoilt page could kill a node at every start.** The crash was the race build's pointer check, inside bbolt, so switching
  that check off would have ended it. But it was right: bbolt follows a page's offsets unchecked. We made a page point at
  itself, and an ordinary build took memory until it hit the limit we had set, which no `recover` survives. Checking the tree
  first would have kept a backup from saving what precedes the damage. So `database.go` reads the pages itself, as slices. A running
  etcd still trusts its file and may die of rot, but the next start finds the damage and fetches a good copy.
- **The two tests of early elections raced raft's timer.** Now it is an hour away in them, so a stall cannot cause
  an election. Planted bugs show that they still notice. We also dropped the limit of 0.6 s on one try in ten; an independent check
  showed that an election of 1.5 s then passed, so it is back (2e3ad4b).
- **The test of released pages had only one chance.** etcd serves its last write from a cache until the next, so later rounds
  mapped nothing to release. Spoiling the first round made it wait its full 30 s. It now empties that cache first.
- **The failing disk was starvation.** It needs 17 appends of 1 MiB in 30 s. With six copies on one core they went through evenly, 1 to 1.8 s
  apart. The harness sent them as JSON, and no longer does. The test of rot compared 16 MiB a byte at a time. No limit was raised.

The suite then passed on 2 cores, and so did six copies on 8. Six more, at a load of 400, **all still timed out on the failing disk**. One also
lost its new leader after 250 ms, we think to a slower heir. Raft's timer mends that, but the new test had taken it away. It now counts that as a failed try.
[A later round](starved-cores.md) went through these again.

## New combinations

| tool | what it adds | found |
|---|---|---|
| `review/combine.py`, 334 drills | Two runs, `audit = "replay"`, whole hosts, rollbacks and damage on triggers | Nothing in the product. Four findings were limits of the job's own settings |
| 73 drills written by hand, not kept | The ends of every range | A job of one host exited with 2; it now trains, uncertified. An unaudited job retried a torn checkpoint until it gave up |
| `make fuzz-workers` | Workers as threads, cut off at any call; a real judge | The three below, in its first 600 jobs |

Drills strike at six named moments, a few dozen times a minute. The fuzzer strikes anywhere, and was worth far more.

1. **Two errors that cancel.** Two chips of a host flipped the same bit of their gradients after claiming them, in opposite directions.
   The total was exactly right, so nothing noticed, and a checkpoint was clean after two injections. Its state was right, but both chips
   got away, and a drill calls that a broken promise. Each chip now checks its gradient again after the exchange. That costs 12 ms
   of a 4.9 s step at width 4,096, on one shared core. Checking only small gradients would have passed every test, and was turned down for that reason.
2. **A deadlock.** With one tally a step, replicas can have had different totals. Each decided by its own whether an open update could be
   heard again, so they went to different meetings and waited 300 s. They now go by the majority's inputs.
3. A wrong hop was put on record only after a wait for peers, so a lost peer lost it. It now comes first.

Its other findings are limits, now in [the list](../docs/limits.md). With those excused, seeds 5,000 to 5,999 all passed.

**The only node's disk.** The drill called it a broken promise when a cluster of one lost its disk. Promise 4 is about a minority, so
that is now a note. The check is unchanged wherever the nodes could know what they have lost.
