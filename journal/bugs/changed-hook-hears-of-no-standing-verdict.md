# A changed hook heard of no standing verdict

**How it showed.** `--hook` got a program that drains in place of one that logs. A host that was still named was never drained.

**Found by** an independent review of the operator's tools.

**Cause.** Deliveries were recorded under the fixed names `command` and `webhook`.

**Fix.** Each delivery has a checksum of the program's path or the URL, and counts only for that. The hourly limit counts all. An earlier release's deliveries count for none, as nothing says where they went.

**Test.** `TestAChangedHookHearsOfTheVerdictsThatStand` in `cmd/replayaudit`.

**Cost.** One more field in the ledger, which older nodes ignore. Each standing verdict is delivered once more after the upgrade.
