# Another run's halt put sound heirs in doubt for good

**How it showed.** A copy of a run was halted and lifted, or new training in its folder was. The original's heirs, or the original after a move, then stayed doubtful, and no lift could trust them.

**Found by** an independent review of [the fixes for moves](findings-just-after-a-move-miss-its-heirs.md), which had caused it. It was never released.

**Cause.** Any halted run whose folder had been the origin's counted as that run, and its halt reached all earlier attempts, even steps that it never had.

**Fix.** The folder alone counts only until the halted run has an origin or a certificate. After that its halt reaches only the steps that it took over by a move. The same holds if several runs look like one run's move, since some are then snapshots, unless they have one path or one folder has been them all. A review showed the need for that exception, with a run that was renamed twice. A further one showed that a copy from after the move has been them all too, so the other folder must be gone, and must not have gone on as yet another run. A sole successor still speaks for all of the former run's steps.

**Test.** `TestAHaltOfNewTrainingInAnOriginsFolderSparesItsHeirs`, `TestASnapshotsHaltCountsOnlyForTheStepsThatItTookOver` and `TestAFolderThatMovedTwiceIsNoSnapshotOfItself`.

**Cost.** Where there are several successors, a lift that trusts the shared steps also frees the former run's later ones, as it does for a copy. A snapshot whose original was deleted looks like a move with a rollback, so its halt keeps heirs of the later steps in doubt: `TestKnownBugASnapshotOfADeletedRunLooksLikeItsMove`.

**Since.** [Moves are now recorded first](../a-move-is-recorded-first.md), and those guesses and the snapshot's test are replaced.
