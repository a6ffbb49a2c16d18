# A `verify` that was killed lost its job's dissent

**How it showed.** `verify` was killed just after its job had dissented, while the verifier's agents were cut off. `resume` gave the refuted checkpoint.

**Cause.** A job in the command's view can write only in the proof's folder. The command moved the note from there, and nothing else read it. A follower deleted such a folder as a failed proof's.

**Fix.** The note counts where it lies. A proof takes it back from there too, and a follower passes it on before it deletes the folder.

**Test.** `TestADissentWithdrawsThoughItsCommandIsKilled` in `cmd/replayaudit`, `TestAKilledCommandsDissentLastsUntilItIsAnswered` in `internal/proof`, and `test_a_dissent_that_is_still_in_its_proofs_folder_withdraws` in `tests/torch/test_restarts.py`.

**Cost.** A restart looks into each proof's folder.
