# A hook's limit was saved up

**How it showed.** After a hook had failed for hours, it drained 12 hosts within seconds. The limit is 4 an hour.

**Cause.** A host counted only at its verdict's first try, and a delivery that had begun was never held to the limit again.

**Fix.** A recorded try covers one hour, and the delivery must then pass the limit again. A host that is taken counts for an hour from then. Hosts that have waited longest go first.

**Test.** `TestAHooksLimitIsNotSavedUpWhileItFails` in `internal/server`.

**Cost.** One more ledger entry an hour for each failing delivery. A backlog drains at the limit's pace.
