# Silence is not a pass

**The problem.** A run's halts and disputes are only in its ledger. Four known bugs took the lack of news for good news: a count or a range answered for a lost miss, a job's own end excused an unseen origin, an unread spool counted for nothing, and a folder without an agent's note passed under any ledger.

**The rules.**

| silence | what answers it |
|---|---|
| A miss that only the folder notes | Evidence of that very step. The comparison by range is deleted |
| A halt or dispute that an agent has noted | A ledger with that mark's id. A count alone let a later dispute make up for a lost halt |
| An unproved origin that nobody sees | Its proof, or an operator's `end` |
| A finding in an own service's spools, or second spools | That service's reading it |
| Another ledger than the folder notes | The noted one, or an operator who deletes the note |
| No note at all | A ledger that knows the run |

While a job's own service is away, the job restarts all the same, since that service judges whatever descends from the state.

## Which ledger

The job notes the ledger's history as it starts, and again from the feedback. Agents note it too. A restore and an override already gave a new one.

| option | result |
|---|---|
| No history: without an agent's note, the ledger must know the run | A restored ledger that knew the run passed. And a healthy job was refused if its evidence had yet to arrive, as after a start under wrong host names. With the history, that job goes on |
| Refuse on a difference only if no agent has left a note | By reading: it spares healthy runs after a restore. But a dispute can come through agents that cannot write, after others have noted that there was none. That leaves a wrong answer |
| Refuse on every difference | Chosen. Each run needs one `rm` after a restore or an override, also if the backup lacked nothing |

The history and the marks have separate notes, so that this routine step cannot hide a halt that is known to be lost. The ids also tell disks that were rolled back, which keep their history.

An id is a digest of the ledger's entries, and not of the judge's count of disputes. That count can depend on when a node evicted checkpoints, so two nodes could have differed.

A node holds an origin's notes against the ledger for its heirs. `resume` does so too, from the heir's `origins/`, since the nodes may see no folders. If neither sees a clean origin's folder, and the ledger has lost nothing, its heir goes by the ledger alone: to doubt it would stop every heir of a deleted run.

An independent review found that a job read only the notes of the name that wrote its checkpoint, so a halt from after a move could be lost unnoticed. It now requires each later name's marks too. An heir from before that move cannot find the folder, once the ledger has lost the move, and a sound origin whose folder was deleted looks the same. So the operator's `rm` of the heir's own note gave a halted run's heir.

| option | result |
|---|---|
| Doubt every heir of a clean origin that nobody sees | By reading: it stops every heir of a deleted run, though the ledger has lost nothing |
| Compare the time of the restore with the run's entries | It rests on clocks |
| Let any entry from after the restore answer for the run | A spool's backlog, or the leader's note of the run's silence, would |
| Doubt such an heir only if the ledger was restored or overridden since it first heard of the origin | Chosen. A stream's first entry and an operator's `end` name the ledger's history, and a history shows whether it follows a loss. The way on is a link, which brings out the lost halt, or `end` |

`TestALostHaltAfterALostMoveReachesEarlierHeirs` replaces the known bug's test, which staged no restore. A restore by an earlier release leaves no sign in the history, and counts as none.

## Unread findings

Any claim or case file holds heirs back, since it may halt the run. One that never settles, as after a kill in an inquest, would have done so for good, with advice that did not help. So the service lists what it has read and still holds, in `service/held`. After a move its links led to the old path, so it never read its second spools. It now makes its own.

Under load a job's service stopped with four records unread, and that reason hid the folder's noted doubt. Staged, it also hid a dispute in an earlier run, so `--accept-doubtful` gave a disputed heir. Unread findings now only add to what is known.

A short proof could end before its service had read them, which left the heirs in doubt. A verifier now asks its own service once before it stops it. Our first try asked from within the verifier's private view, and waited 30 s in vain. To stage this, replace the service's command in embedded.py by `sleep`: when idle, the service wins the race.

**Tests.** tests/exact/test_changing_service.py, `TestNothingIsOfferedFromARestoredLedgerUntilAnOperatorAcceptsIt`, `TestADisputeAfterARestoreDoesNotMakeUpForALostHalt`, and the last three of cmd/replayaudit/origins_test.go.

**Cost.** One more question at a start, and one for each worker that loads a checkpoint. One or two more empty files for each attempt. A node lists a run's `attempts/` for each `status`. None of that was measured.

## A folder that names no ledger

If a run's agents cannot write in its folder, and no job of this release has heard from its service, nothing names its ledger. Any ledger that knew the run then passed.

| option | result |
|---|---|
| Refuse every such run | By reading: it stops each run of an earlier release on such hosts, with no restore at all |
| Refuse it if the ledger was restored or overridden since it first heard of the run | Built, and chosen. A restart, `resume`, `status` and `checkpoints` refuse until the operator deletes the attempt's `.shared` note. See `TestARestoreIsNoticedThoughNobodyHasNotedTheRunsLedger` |

**What stays.** That fix fails for a ledger that was begun anew, and then got the spools' backlog: `test_a_new_ledger_is_noticed_by_a_run_whose_job_never_reached_its_service`. Every byte is then that of a run whose service first came up after its job had ended, which must go on, since training never waits for the service.
A new job that begins from such a run is refused too, but the service's answers for an heir that began before the restore do not heed it. Those go by the heir's own notes, which do show the restore, once.
