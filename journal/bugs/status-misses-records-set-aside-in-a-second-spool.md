# `status` missed records that were set aside in a second spool

**How it showed.** Two records rotted there, and `status` counted none.

**Found by** an independent review of full spools and TLS.

**Cause.** They are renamed in place, and the agent counted only its own `set-aside/`.

**Fix.** It counts them whenever it lists that spool.

**Test.** `TestRecordsSetAsideInASecondSpoolAreCounted` in `internal/agent`

**Cost.** Two more listings each time.
