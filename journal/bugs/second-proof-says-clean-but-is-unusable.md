# A second proof said `clean`, but its copy was unusable

**How it showed.** After the copies were lost, a new proof exited with 0, and the service held its files to be damaged.

**Cause.** It had the old copy's path, whose certificate lists other bytes. `verify` took that certificate for its own.

**Fix.** A path that has had a certificate is never used again. `verify` succeeds only with a certificate for its own folder, with intact files.

**Test.** `TestALostCopyIsNotCleanAndItsNameIsNotUsedAgain` in `internal/proof`.

**Cost.** A copy's name may end in a number.
