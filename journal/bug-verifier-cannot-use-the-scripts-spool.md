# A verifier cannot use a spool that only its script names

**How it showed.** An independent review of the operator's tools ran `verify` for a script with `Audit(spool=...)` and standing agents. The healthy checkpoint got no certificate. On new hosts the verifier is now refused at its start, for a read-only spool.

**Cause.** The private view is made before the script runs, and only the spool in `REPLAYAUDIT_SPOOL`, or the default, can be written there.

**Still open.** No fix was tried. The command would have to learn of the spool before the job starts. Give it that spool in `REPLAYAUDIT_SPOOL`.

**Test.** `TestKnownBugAVerifierCannotWriteInASpoolThatOnlyItsScriptNames` in `cmd/replayaudit/verify_known_bugs_test.go`. It fails once the bug is gone.
