# A host that had filled the ledger could not be revoked

**How it showed.** One host's credential can fill the ledger, and the remedy is `revoke`. An independent review found that at the quota `revoke` failed with "ledger: full".
The operator had to raise the quota first, and the host could fill that too.

**Cause.** A revocation is an entry like any other.

**Fix.** The quota does not apply to revocations, which are small, and which only an operator can write. A node with less than 128 MiB of free disk still refuses them.

**Test.** `TestAnOutsiderThatHasFilledTheLedgerCanBeRevoked` in cmd/replayaudit/outsiders_test.go. **Cost.** None.
