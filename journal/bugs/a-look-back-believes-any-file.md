# A look back believed any file of results

**How it showed.** Under TLS, a named and revoked host left seven lines in the run's folder. `look-back` cleared its steps in the name of a spare that never ran.

**Found by** an independent review of the operator's tools.

**Cause.** Results were taken from the folder as they were.

**Fix.** With TLS, each board has a key that follows from the operator's credential. Replayers get it in `REPLAYAUDIT_LOOK_BACK`, which launchers pass on already, and sign each line with it. The key is stored nowhere, and the same operator gets it again after an interruption.

Signing with each host's own credential would also prove the replayer's name. But workers need not be able to read that credential.

**Test.** `TestWithTLSOnlyAResultThatIsSignedForItsBoardCounts`.

**Cost.** Another operator, or a new credential, repeats the replays that the ledger does not have yet. With TLS the variable is no longer a bare path.

**Still open.** A member that can write in the run's folder can rewrite the whole log, or the order that says where it is. Only tying the log's tallies to the ledger would stop that.
