# A repeated `revoke` let a late `--keep` in

**How it showed.** A host was revoked, and a `revoke --keep` timed out. The operator gave the first command again, and it succeeded. The held request then arrived, and let the key in.

**Found by** an independent review of the fixes to revocation.

**Cause.** A repeat of the holder's last entry was not recorded, so the count of entries that the late request followed still fitted.

**Fix.** A repeat is recorded if it follows all of the holder's entries, since then it is a new command. A second copy of one request follows fewer, and still adds nothing.

**Test.** `TestARevocationThatIsGivenAgainFencesALateKeep` in `internal/server`.

**Cost.** A command that is given twice is listed twice.
