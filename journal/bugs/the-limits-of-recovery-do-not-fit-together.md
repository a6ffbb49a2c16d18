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
