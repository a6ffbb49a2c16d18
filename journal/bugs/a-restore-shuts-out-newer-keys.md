# A restore shut out the nodes whose keys were newer than the backup

**How it showed.** The nodes' credentials had been replaced twice with `revoke --keep`, and the backup was from between. After a restore the nodes refused each other, and the cluster never formed.

**Found by** an independent tester of the operator's tools.

**Cause.** The backup's revocations keep only the older keys. To record another takes a working cluster.

**Fix.** `ledger restore --keep FOLDER` appends that revocation as it restores. It is not done unasked: a restore cannot tell a newer credential from one that was stolen and revoked.

**Test.** `TestARestoreNeedNotShutOutCredentialsThatAreNewerThanItsBackup` in `cmd/replayaudit`.

**Cost.** One flag. An operator who leaves it out has to restore again.
