# A verifier's script could write in the audit's folder

**How it showed.** With `REPLAYAUDIT_FOLDER` set to the output folder, a proof overwrote the script's `best.pt` and log.

**Cause.** The whole folder was made real and writable for the audit's sake.

**Fix.** Only the proof's own folder and the spools are writable.

**Test.** `tests/torch/test_verify_files.py::test_a_frameworks_proof_writes_and_copies_only_what_it_should`

**Cost.** Proved step logs are no longer pruned.
