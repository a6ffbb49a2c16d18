# A backup replaced a symbolic link

**How it showed.** `ledger backup LINK` exited with 0, and the link's target stayed old.

**Found by** an independent review of the operator's tools.

**Cause.** The new file was renamed over the link.

**Fix.** The backup is written beside the link's target, and renamed over that, even if it is not yet there.

**Test.** `TestABackupGoesWhereItsLinkLeads`.

**Cost.** The target's folder must be writable.
