# A verifier could not use a spool that only its script names

**How it showed.** An independent review of the operator's tools ran `verify` for a script with `Audit(spool=...)` and standing agents. The healthy checkpoint got no certificate.

**Cause.** The private view is made before the script runs, and only the spool in `REPLAYAUDIT_SPOOL`, or the default, could be written there.

**Fix.** Each start notes its spool in the run's folder, with a wildcard for the host's name. The view keeps every folder real that fits, has an `outbox`, and does not hold the run.

**Test.** `TestAVerifierWritesInASpoolThatOnlyItsScriptNames`, and `test_a_run_notes_a_pattern_for_its_hosts_spools`.

**Cost.** One file, `scripts-spool`. A run of an older version still needs the variable.
