# A verifier that was started by hand left no note of its dissent

**How it showed.** With `REPLAYAUDIT_VERIFY` set by hand and the verifier's hosts cut off from the service, `resume` still gave the checkpoint that it had refuted.

**Cause.** The job left the note in the proof's folder, for `replayaudit verify` to pass on. Without that command, the folder was deleted.

**Fix.** A job that can reach the real files writes the note in `withdrawn/` itself, and a proof of that step takes it back.

**Test.** `test_a_hand_started_verifiers_dissent_withdraws_at_once` in `tests/torch/test_verify_files.py`.

**Cost.** None.
