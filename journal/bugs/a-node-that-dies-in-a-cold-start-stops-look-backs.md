# A node that died in a cold start stopped all look backs

**Found by** an independent review of the ledger and the judge.

**How it showed.** Both ready nodes refused to record a confirmed error, and went on offering its checkpoint.

**Cause.** A newer kind of entry waits until every node is known to read it. That knowledge was only in memory, and was gathered only once the nodes were ready.

**Fix.** The roster notes the rules that each node reports as it joins, or as the disks are compared. A node that does not answer counts with those. An earlier release drops the note whenever it changes the roster, so the note is never out of date.

**Test.** `TestAColdStartNotesTheRulesThatEachNodeKnows`, `TestANodeThatIsDownCountsWithTheRulesThatItKnewAsItJoined`.

**Cost.** One more field in the roster and in nodes' reports, which earlier releases ignore.
