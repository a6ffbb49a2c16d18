# A run's former service said that all was well

**How it showed.** A run moved from its own service to a shared one, and got a lone suspect. Without `REPLAYAUDIT_SERVICE`, `status FOLDER` exited with 0, and `dashboard FOLDER` was live and green.

**Found by** an independent review of the operator's tools.

**Cause.** Only `resume` looked whether the run had left its own service.

**Fix.** `status`, `verdicts` and `checkpoints` print the old answer, say that it is out of date, and exit with 5. `dashboard` refuses, also if the run moves while it is open. `--service FOLDER` still asks the former service on purpose, as the library does for a job that returns to it.

**Test.** `TestAFormerServiceDoesNotSayThatAllIsWell`.

**Cost.** The former service has no dashboard.
