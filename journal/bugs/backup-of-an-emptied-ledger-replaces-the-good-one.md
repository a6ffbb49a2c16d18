# The backup of an emptied ledger replaced the good one

**How it showed.** When every disk is lost, the nodes come back with a new, empty ledger. The scheduled `ledger backup ledger.jsonl` then printed
"Saved 0 records", exited with 0, and had destroyed the only copy of the verdicts. So did `--data` with an old disk, and an older release with a newer one's file.

**Cause.** It checked that the new backup was whole, and never looked at the file that it replaced.

**Fix.** The new backup must hold the last intact entry of each stream of the old one, whose hash covers the rest. If it does not, or the old one cannot be read, the file stays.

**Test.** `TestABackupIsNotReplacedByOneThatLacksItsEntries` in `cmd/replayaudit`.

**Cost.** The old file is read once. After entries were lost, backups to that file fail until somebody restores it, or moves it away.
