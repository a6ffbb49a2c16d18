# A repeated `ledger add` said that the node was not running

**How it showed.** If the node that takes `ledger add` is killed, the change may be recorded and its answer lost. Repeating the command then gave "no node is waiting; start it first", for a node that serves.
A script that retries until it succeeds would never end.

**Cause.** The command required a node that waits to be added.

**Fix.** It succeeds if that very node is a member already.

**Test.** `TestAddingANodeTwiceSucceeds` in `internal/ledger`. **Cost.** None.
