# The limits of recovery do not fit together

**Found by** independent reviews, with runs of up to 30,000 steps.

**How it showed.** An error 7,000 steps old could not be undone, and one failed write to the log left every checkpoint in doubt. `status` said "recoverable" with a log of 90 steps. By trials, a later naming voided an earlier recovery, and an interrupted look back lost its excuse.

**Cause.** Each limit had been chosen alone. Older steps are excused by 20,000 matches before the earliest error, but the log kept 25,000 steps in all.

**Fix.** All follow from one case: an error 20,000 steps before its chip is named.

| what | rule |
|---|---|
| The log | Keeps 45,000 steps |
| A step without an answer | Is planned for like an error. The 20,000 steps before it are replayed, and excuse the older ones |
| An interrupted look back | Counts the matches of all ranks that the chip has had, and returns to a rank if older steps come to be wanted |
| `--redo-at-most` | Unless it is given, a return that a look back calls for may be 45,000 steps. The job has trained on during the search |
| A replayer that is named later | Voids a clearance only if its earliest known error is within 20,000 steps of it. A chip's training is excused likewise, and no log would allow those replays again. With no spare all of the job's hosts replay, so any later naming had ended the run |
| `status` | Says "recoverable" only if the log has all that this case needs, or all since the run began or was proved. It warns from the start if the log's room will not last. The ledger remembers gaps across restarts |

**Tests.** internal/incident/incident_test.go, internal/judge/ways_back_test.go, the last three tests of internal/lookback/lookback_test.go, `TestAnOldErrorIsUndoneThoughTheJobHasTrainedOnDuringTheSearch`, and `test_the_service_learns_whether_the_log_has_lost_its_first_steps`.

**Cost.** The log takes up to 80% more disk, within the same share of the free space. A gap costs up to 20,000 more replays.

**At length.** A review's script ran 30,000 steps of a tiny job on three hosts, with default limits, on a busy machine. It had 86 starts, 79 lost workers, 25 hosts that sat out or were replaced, and two killed supervisors. It ended on the fault-free weights with no person's help, in its one run.

| what | cost |
|---|---|
| A restart | 1.5 s to the next step in the first third, and 2.2 s in the last, under more load. About 105 steps redone |
| A lone suspect at step 11,225 | 2.0 s, then 123 s in doubt. No step redone |
| A naming at step 26,108, with an error at 23,606 | 3.1 s, then 214 s in doubt. The job went back to step 22,600 |

**What stays.** A chip that only another run names has no first error here, so none of its steps is excused. If it has served beyond the log's reach, its doubt takes a proof.
