# `supervise` succeeded for a last checkpoint that had no grade, or was in doubt

**How it showed.** Two of three agents were paused as a job ended. `supervise --verify` exited with 0, though the last checkpoint was corrupt and never proved. Without `--verify` it did so for a result that the run's own folder marked as doubtful.

**Found by** an independent tester of the operator's tools.

**Cause.** One host's report was enough for the service to have "heard of" a step, but a certificate takes three. The follower looked for later checkpoints only among the certificates, and the supervisor for doubts only in the ledger.

**Fix.** Success takes a final grade for the last checkpoint in the run's folder, and an answer without doubt that heeds the folder's notes. `verify` calls no checkpoint the last if the folder has a later one.

**Test.** `TestOneHostsReportOfTheLastCheckpointIsNoSuccess` and the one after it in `cmd/replayaudit/unheard_test.go`.

**Cost.** The supervisor waits for that grade for `--grace`, or 20 s if that is more, and then exits with 1.
