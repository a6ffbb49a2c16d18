# `supervise` trained on though two verifiers agreed against the run

**How it showed.** After an unseen error before the first checkpoint, the job went on, and all that it saved was withdrawn.

**Found by** an independent review of `supervise` beside PyTorch jobs.

**Cause.** It waited for a `clean` checkpoint to go back to, and none could come.

**Fix.** It waits only while an earlier checkpoint is left to prove.

**Test.** `TestASupervisorStopsAJobWhoseEveryCheckpointTwoVerifiersRefute` in cmd/replayaudit/supervise_sight_test.go.

**Cost.** None.
