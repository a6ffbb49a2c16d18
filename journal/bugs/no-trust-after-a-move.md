# No checkpoint could be trusted after a move

**How it showed.** With a link in the place of a moved folder, `lift-halt --trust` refused the path that `checkpoints` listed.

**Found by** an independent review of the service.

**Cause.** The command resolved the link, and the certificate had the old path.

**Fix.** It sends the listed path of the same place.

**Test.** `TestACheckpointCanBeTrustedAfterItsFolderHasMoved`.

**Cost.** One more query.
