# `ledger members` missed an old address in a node's `--cluster`

**How it showed.** A node was replaced at a new address, and the others were not restarted. `ledger members` exited with 0, though on an empty disk those would look for it at the old machine.

**Found by** an independent tester of the operator's tools, with [another bug](replaced-machine-answers-for-its-successor.md).

**Cause.** It compared only the names in each command line with the roster.

**Fix.** The node that is asked tries each address that differs from the roster's. If that does not lead to the member, the command says which entry to correct, and exits with 1. Another name for the same machine passes.

**Test.** `TestTheMembersShowWhoseCommandLineHasTheOldAddress` in `internal/ledger/replaced_test.go`.

**Cost.** After such a replacement it exits with 1 until the other nodes have the new address, and may take two seconds longer. A member has a new field, `outdated`.
