# `verify --follow` hung once the job's own service ended

**How it showed.** A follower ran beside a job that had its own service. When the job ended, the last checkpoint was never proved.

**Cause.** The follower took the service over, on another port, but had read its address only once.

**Fix.** A client of a job's own service reads the address at every dial.

**Test.** `TestACommandTakesOverAnOwnServiceThatEndsUnderIt` in `cmd/replayaudit`.

**Cost.** None.
