# `verify` and `end` answered from a run's former service

**How it showed.** A run had moved to a shared service at step 8, and reached 16. Without `REPLAYAUDIT_SERVICE`, `verify FOLDER` proved step 8 as the newest, and exited with 0.

**Found by** an independent review of the operator's tools.

**Cause.** Only the commands that report asked whether the run had left its own service.

**Fix.** These two exit with 5 as well, `verify` before it starts. `--service FOLDER` still reaches that service.

**Test.** `TestAFormerServiceDoesNotSayThatAllIsWell`.

**Cost.** None.
