# A hangup or a closed log left the job unwatched

**How it showed.** `supervise` died of SIGHUP, or of SIGPIPE once `tee` had gone, and a named host trained on.

**Found by** an independent review of the operator's tools.

**Cause.** It handled only SIGINT and SIGTERM.

**Fix.** SIGHUP is treated like SIGTERM, unless `nohup` has it ignored. A write to a closed pipe only fails. And whatever kills `supervise`, [the keeper](supervise-leaves-the-old-job-training.md) then ends the job.

**Test.** `TestNoWorkerOutlivesItsSupervisorEvenInASessionOfItsOwn` and `TestASupervisorOutlivesTheReaderOfItsLog` in cmd/replayaudit/supervise_sight_test.go.

**Cost.** None.
