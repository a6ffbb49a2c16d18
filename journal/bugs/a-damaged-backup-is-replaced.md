# The backup of an emptied ledger replaced a damaged one that had the verdicts

**How it showed.** A node had lost its disk, and one bit had flipped in the first line of its backup. The next `ledger backup` to that file saved 0 records over it, and exited with 0.

**Found by** an independent tester of the promises.

**Cause.** Only the entries before the damage were held against the new backup.

**Fix.** A file that is damaged, other than by being cut short, is left as it is.

**Test.** `TestABackupWhoseDamageHidesItsEntriesIsNotReplaced` in cmd/replayaudit/ledger_test.go.

**Cost.** A scheduled backup to a damaged file, or to one that is no backup, fails until it is given a new one.
