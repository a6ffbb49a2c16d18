# `resume` gave step 0 in place of a lone checkpoint that the service lacked

**How it showed.** After `ledger restore`, a run with one checkpoint after step 0 was sent back to the start.

**Found by** an independent review of the known bugs.

**Cause.** It looked like a kill in the first save.

**Fix.** Once every host has reported a sound checkpoint, rank 0 notes that in `reported`. `resume` refuses to pass over it.

**Test.** `TestStepZeroIsNotGivenInPlaceOfALoneCheckpointThatWasReported` in `cmd/replayaudit`

**Cost.** One barrier and one small file for each checkpoint.
