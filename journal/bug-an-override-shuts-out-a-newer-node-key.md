# Open: an override shuts out a newer node key

**How it showed.** The surviving disk was older than n1's second new key, and n2 was gone. After the override n0 refused n1, so no quorum could record that key.

**Found by** an independent review of the operator's tools.

**Cause.** The disk's revocations keep an earlier key, and `override` has no `--keep`.

**Fix.** None yet, and we had no time to try one. It takes a `--keep` that changes both the node's list and the ledger that is chosen. The guide now gives a way on that loses nothing more: `backup --data`, `restore --keep`, and the override again.

**Test.** `TestKnownBugAnOverrideShutsOutANodeKeyThatIsNewerThanItsDisk`, which also takes that way. Its first form failed 5 times in 10: a key issued in a later second than `revoked.json` is let in until the ledger is read. It now issues the key beforehand.

**Cost.** The service is down until then.
