# Open: the stand-in's workers wait an hour for a dead coordinator

**How it shows.** If slot 0 loses power during a rendezvous, the survivors never notice its replacement, and exit with the only live state.

**Cause.** `_register` waits on an idle connection with no keepalive, and that uses up its whole deadline.

**What was tried.** With TCP keepalive, a trial went on after 28 s.

**Test.** `tests/exact/test_restarts.py::test_a_worker_registers_again_when_the_coordinator_loses_power` is an expected failure.
