# Evidence that comes late, or never

An independent review of 8223030 found three ways in which bad news did not reach the operator. A taint that came
after a certificate was acknowledged and dropped. With all spools full, a chip that stopped the job was never named.
And with all agents dead, `status` exited 0 at step 100 while training was at step 1,149.

## A taint after the certificate

The judge called a report settled as soon as it had any certificate for that checkpoint. We listed every record that
would have prevented a certificate had it come first, and sent each one late
([`dispute.txt`](../internal/judge/testdata/transcripts/dispute.txt)). At 8223030, 8 of the 12 questions in that transcript got
a checkpoint that they should not have. There were more routes than the one reported:

| came late | what happened |
|---|---|
| A tainted report for the checkpoint, or for an ancestor | Dropped. Even when it came first, it did not stop a descendant being certified |
| A tainted report without a checkpoint | Settled at once; its first bad step was only displayed |
| One host's word that a file does not match | Dropped |
| A second hearing that contradicts a harmless one | Dropped |
| An alarm, or one copy of a hearing, whose case never closes | Recorded, but the checkpoint stayed on offer for good |
| A case that is convicted or unresolved | The checkpoint was withheld, but no entry or alert said so |
| Any of these, more than 64 attempts back | Not seen, since a certificate lists 64 ancestors |

The rule is now that the order does not matter. Every route ends in one table, each attempt's first spoiled step, and after each
entry the judge withdraws the descendants of whatever was just added to it. So a new way to spoil a step needs no new code.

**Wrong guess.** We first left open cases alone, because an answer that goes back and then forward again looks like a broken
promise. But a damaged tally that hides an alarm is just the case in which the hearing never comes. So a late alarm suspends its
descendants until it is heard. A witness's claim does not, so that a bad auditor, the usual harmless case, moves nothing.

**A near miss.** Letting a second hearing join a harmless case named the *first* hearing's witness, outvoted two to one. Its claims
now count as unheard: they spoil the work, and can name only a chip whose own checks failed.

**The price.** One host's word withdraws checkpoints for good. It could always taint a new one; now it can reach back.

## Full spools

Records waited in the worker's memory, and a job that stops takes that with it. It also deleted the open claims from the
run's folder once the hearing was "spooled", so the next job had nothing to hear again.

| option | why not |
|---|---|
| Reserve room in a file, and free it on need | Whatever filled the disk takes the room first. No help on a read-only or failed disk |
| Keep the case open, and hear it at the next start | Nobody is named until a restart, which then uses the bad host. The spools may still be full |
| Hand the record to the agent's memory | Not durable, and gone if the agent is |
| **A second spool in the run's folder** | Chosen. It is another disk, the job needs it anyway, and the format and the shipping are the same |

Only the last was built. The agent has to learn of that folder without a write to the full disk, and 16,384 agents should not poll
shared storage. So a link is made when the job starts, and touched on each use; an untouched one is followed once a minute.
In `scenarios/checks/full-spools.toml` the chip was not named in 99 s before; now it is named after 0.28 s.
It costs trust: whoever can write to the run's folder can speak for a host. It already held the run's key and its open claims.

## Silence

| option | why not |
|---|---|
| A fixed limit on the time between reports | Reports come every 50 steps: each 0.5 s in a drill, each 300 s in the everyday job, and later still across a checkpoint |
| A limit from the job's own pace | The first window, the first full checkpoint and any long evaluation have no precedent. And it takes a quarter of an hour to fire |
| The agent's polling as the sign of life | It goes on when the job is dead or cannot spool |
| **A heartbeat from a thread of the worker, through the spool** | Chosen. It tests the whole path, and does not depend on the pace |

Any one host is not enough: with two of four agents dead, the step would advance and nothing be certified. So a run is silent unless as many hosts are
heard as a certificate needs. A held record does not count, because its agent sends it again after the job has died.
The changes between training, silent and ended are in the ledger, and the heartbeats are not, so a run writes about one more entry for each start and each end.

With all agents of a real job killed, `status` exited 1 after 20 s, and 0 again within 3 s of their restart.

We ran 23 synthetic jobs on 4,992 hosts for 90 s: one of 4,096 hosts, one of 512 with 6 s steps, twenty of 16, and one of 64 whose evidence was dropped for 45 s.
One leader was killed and one stalled. Only the last job was ever silent, and all 23 ended. One run each, on a busy machine:

| | calls | nodes' CPU |
|---|---|---|
| 8223030 | 60,299 | 117 s |
| With heartbeats | 86,055 | 150 s |
| With heartbeats that do not set their agent polling for a certificate | 65,074 | 124 s |

What it does not catch: a job that hangs with its heartbeat alive, until its collectives time out; a run of which the service has never heard; and an
attempt that begins after an ended one, if none of its evidence gets through. Leaders that each last under 20 s put off the alarm.

## A lone suspect

`supervise` leaves out a host that an unresolved case suspects alone, but only while a spare is left, and it says that there is no
verdict. The suspect may be healthy, so the suspicion must neither end the run nor follow the host into others. In
`scenarios/checks/lone-suspect.toml` the job used to stop 40 times on the same chip and be given up. Now it stops once.

## Gaps in a lineage, and late evidence, in 0.4.0

A lineage lists only its last 64 attempts, so workers also report it every 32 attempts, and the judge joins the lists. Taints, open cases, halts and doubts
follow the whole ancestry. If those reports are missing, any earlier state of the same training may lie across the gap: what holds against one of them
or against a step in the gap keeps the checkpoint from being recommended, until the reports arrive. A job sends lost ones again from its folder.

If a file of an exact job does not match, the replicas copy that shard out too, and vote on the bytes that its writer had in memory. So a chip
that spoils checkpoints is named like any other, and none is blamed for the storage. That case taints no step. Other hosts then write the state again
under a new attempt, up to twice, unless the disk is full.

| comes late | what is disputed |
|---|---|
| A case is convicted or unresolved | every checkpoint that descends from that step, in any attempt |
| One host's report, with a checkpoint or without, says `tainted` | likewise, from its first bad step |
| One host's report says that a file does not match | that checkpoint alone |
| An alarm: a claim for training whose checks failed, a replica's that dissents, or one host's copy of a case file that finds fault | its descendants, for as long as the case is open. If it proves harmless they are offered again, and no dispute is appended |

No later descendant is certified either. The *pin*, which tells the job's retention what to keep, moves back to the checkpoint that is offered instead.
