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

With six copies of the suite under the race detector on 8 shared cores, two tests failed in all six, and no other did.
`TestFailingDiskCostsOnlyItsNode` must write about 20 MiB within 30 s, and `TestADeadLeaderIsReplacedBeforeRaftsTimerRunsOut`
needs one election quicker than raft's timer. Both depend on the machine's speed. Their limits are unchanged, and the first timeout is still not explained.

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

Its other findings are limits, now in [the promises](../docs/promises.md#what-is-not-promised). With those excused, seeds 5,000 to 5,999 all passed.

**The only node's disk.** The drill called it a broken promise when a cluster of one lost its disk. Promise 4 is about a minority, so
that is now a note. The check is unchanged wherever the nodes could know what they have lost.
