# A node that was behind failed a backup

**How it showed.** An operator's key was replaced while the first node in `--service` was cut off. `ledger verify` failed with the new key, though the other nodes took it.

**Found by** an independent review of the operator's tools.

**Cause.** `backup`, `verify` and `members` took one node's refusal as final.

**Fix.** They try the others, and report the refusal only if none answers.

**Test.** `TestABackupPassesANodeThatDoesNotKnowTheNewKey`.

**Cost.** A key that is really revoked is shown to every node.
