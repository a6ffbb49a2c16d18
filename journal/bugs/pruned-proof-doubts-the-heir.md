# A healthy run lost its checkpoints when its origin's proof was pruned

**How it showed.** An independent tester of runs that begin from other runs found it. Run B began from A's step 4, which was proved, and `verify` then found a real error in A's step 5. A went back, and `verify --follow` pruned the copy of step 4. B, which had another service, became doubtful, and its restart was refused.

**Cause.** A dissent that is true stays in the run's folder for good, and reaches back to the last proof. Another run's service knew a proof only by its copy.

**Fix.** Before it deletes a copy that is certified clean, pruning leaves an empty note in `pruned/`. Its name has all that was read from the copy: the attempt, the step, and whether a framework wrote it. So a note clears nothing that its copy did not.

**Test.** `TestAPrunedCopyProvesToOtherRunsWhatItDidBefore`, in `internal/proof`.

**Cost.** One empty file for each pruned copy, which counts towards the bound on a folder's notes as its copy did. A copy whose note could not be written leaves the doubt as before.

**A later fix.** A copy that was deleted by hand also left the doubt. `verify` now writes the note as soon as the copy is certified (`TestACopyThatIsDeletedByHandProvesToOtherRunsWhatItDidBefore`). Copies from before that, or from a `verify` that was killed first, get theirs only when they are pruned.
