# A dissent's note was removed before the service had heard of it

**How it showed.** `verify` failed on a checkpoint that was withdrawn already, and left no note in the run's folder. An earlier checkpoint that only this dissent refuted could be offered until the agents had shipped it.

**Cause.** It took "withdrawn" as the sign that the service had heard.

**Fix.** For such a checkpoint the note stays, until a proof answers it.

**Test.** `TestADissentsNoteStaysThoughTheCheckpointWasWithdrawnBefore` in cmd/replayaudit/dissents_test.go.

**Cost.** None.
