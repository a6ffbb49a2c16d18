# With `REPLAYAUDIT_SERVICE` set, commands did not find a run that has its own service

**How it showed.** The command that a rehearsal prints exited with 4.

**Found by** an independent review of the tutorial.

**Cause.** The variable always won over the folder's own service.

**Fix.** Given a folder and no `--service`, a command turns to the folder's own service once the shared one has said that it does not know the run, unless the run has left its own. To ask the folder's first would give old answers for a run that left it without a note.

**Test.** `TestAnOwnServiceIsAskedIfTheSharedOneDoesNotKnowTheRun` in `cmd/replayaudit`.

**Cost.** One more call for such a folder. The shared service must answer.
