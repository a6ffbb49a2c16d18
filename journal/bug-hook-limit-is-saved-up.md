# A hook's limit was saved up

**This bug is open.** No fix has been tried yet.

**How it showed.** After a hook had failed for hours, it drained 12 hosts within seconds. The limit is 4 an hour.

**Cause.** A host counted only at its verdict's first try, and a delivery that had begun was never held to the limit again.

**Test.** `TestAHooksLimitIsNotSavedUpWhileItFails` in `internal/server`, an expected failure.
