# A node that sees no folders missed a doubt about a run's origin

**How it showed.** A run began from another's unproved checkpoint. The other's job then noted a doubt about it in its folder, and the evidence was lost with its hosts. With `--no-file-checks`, `resume` still recommended the new run's checkpoints.

**Found by** an independent review of [an earlier fix](a-later-doubt-does-not-reach-another-service.md).

**Cause.** Only the nodes read an origin's folder. `resume` read just the run's own.

**Fix.** An answer now lists the folders of the unproved checkpoints that the run descends from. `resume`, `supervise` and a restarting job read them, and if one holds a doubt they ask again with its notes.
The service judges those as it does the notes that it reads itself, so a proof that only the ledger has still answers them. It gives out no key: the caller sends the one that it found, and notes with another are ignored.

**Test.** `TestResumeReadsAnOriginsNotesForANodeThatSeesNoFolders` in `cmd/replayaudit/launches_test.go`.

**Cost.** `NewestClean` has two new fields, which older nodes and commands ignore. A caller lists a few more folders, and waits three seconds for one that hangs. It follows the newest 64 origins. As with a run's own notes, what it reads counts only in its own answer.

**Still open.** If neither the nodes nor the caller can see the folder, nobody has the doubt (`TestKnownBugAnOriginsNoteIsMissedIfNobodySeesItsFolder`). No fix can tell that from a healthy origin whose folder was deleted.

**Since then** [only a clean checkpoint is recommended](../only-clean-is-recommended.md). The heir is unproved, so the missed note gives no wrong answer (`TestAnHeirIsNotRecommendedThoughNobodySeesItsOriginsNote`).
