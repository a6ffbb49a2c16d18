# A move changes nothing about halts, and is recorded first

**The problem.** A run's ID hashes its folder's path, so a move begins another run. Four known bugs came from guessing, afterwards, whether a halted run was another's move or its snapshot. Each guess read folders, so each failed under TLS or on a node that sees none.

**The rule.** Every record of a moved or renamed folder proves its former names. The node writes that link before it judges the record. A former name's judge holds its later names' own halts as its own. Marks in a circle of runs are worked out again until they settle.

| option | result |
|---|---|
| Keep the ID across a move | Certificates hold absolute paths, so `resume` gave a vanished path with exit 0. It needs relative paths first |
| Guess from the folders, as before | Eight functions, and four known wrong answers |
| The rule | Those functions are deleted, and the four tests require the right answer |

**What the first version got wrong.**

- It followed at most 64 later names, and took the rest for sound. The bound is gone: each name must prove its membership, and the walk is linear. `TestAHaltReachesTheFirstNameAfterAnyNumberOfMoves`.
- A copy that was made after a move, and went back to a step from before it, passed for a move of the first name, whose path was gone. Its halt then kept the healthy original in doubt for good. The job knows better than the ledger: any later path that still has the folder makes it a copy. `test_a_copy_of_a_moved_folder_is_no_move_of_its_first_name`, `TestASnapshotsHaltSparesTheFolderThatItWasCopiedFrom`.
- The key alone showed an original. A new run at the old path has it too, if it began from the moved one, and the move then counted as a copy. That folder must now have been the same run. `test_a_new_run_with_a_moved_folders_path_and_key_does_not_make_that_a_copy`.
- The proofs come from `former-runs/`, which had no checksum. One flipped bit there cut the folder off from its past in silence. A bare checksum would give a refusal whose only way on is to forget the former run. So the name and path are written a second time, with a checksum, and either copy will do. Notes of earlier releases stay unchecked.

**What stays.** If no original is left, a halted copy and a move leave the same records. Both count as a move, so the refusal wins: `TestAHaltReachesEveryFolderThatLooksLikeTheSameRunsMove`, and the needless stop `TestKnownBugASnapshotOfADeletedRunLooksLikeItsMove`. An older job's unreported move counts only once a new job has started there.
