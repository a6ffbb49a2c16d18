# Once a run was moved, nothing that was found there reached the runs that had begun from it

**How it showed.** An independent tester of runs that begin from others found it. B began from A's checkpoint, under the same service. A's folder was moved, A went on, and `verify` refuted one of its steps from before the move.
`resume B` still gave a checkpoint that descends from that step.

**Cause.** A moved or renamed folder is a new run, so the dissent was recorded under a name that B's origin does not have.

**Fix.** If an origin is unproved, and its folder is gone or has another run's label, the runs that say they went on in that folder are asked too. One counts only if the origin's folder has its label, or is gone while its own has the origin's key.
A proof there gives the heirs back. Doubting every heir whose origin's folder is gone would have been simpler, but would stop healthy runs after any move or deletion.

**Test.** `TestWhatIsFoundInAMovedRunReachesThoseThatBeganFromItBefore` in `cmd/replayaudit/launches_test.go`. `TestAnEarlierHeirIsNotDoubtedForAChipThatOnlyTheMovedRunHad` guards a healthy heir.

**Cost, and what is open.** The key is no secret, so while the folder is unseen an outsider can pose as the moved run. It can then add a doubt, but take none away: `TestKnownBugAnOutsiderCanPoseAsARunWhoseFolderIsGone`.
Heeding copies, or folders that the nodes cannot see, would let it do so to any run, so those stay unheard: `TestKnownBugADissentInACopyDoesNotReachTheOriginalsHeirs`.
We tried that: the service heeded any run that names the origin and has its key in its own folder. The copy's dissent then arrived, but so did an outsider's against a run that had not moved, and `TestWhatIsFoundInAMovedRunReachesThoseThatBeganFromItBefore` failed. We undid it.
Both need the new run to prove that it has the former's secret, which the protocol cannot yet say. That was not tried.

**Since then** [only a clean checkpoint is recommended](../only-clean-is-recommended.md). A dissent in a copy is still unheard, but the heir is unproved, and so not recommended (`TestAnHeirIsNotRecommendedThoughADissentInACopyDoesNotReachIt`).
