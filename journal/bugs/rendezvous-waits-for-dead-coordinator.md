# The stand-in's workers waited an hour for a dead coordinator

**How it showed.** If slot 0 loses power during a rendezvous, the survivors never notice its replacement, and exit with the only live state.

**Cause.** `_register` waits on an idle connection with no keepalive, and that uses up its whole deadline.

**Fix.** The line has TCP keepalive. It breaks after 20 s of silence, and the worker registers again.

**Test.** `tests/exact/test_restarts.py::test_a_worker_registers_again_when_the_coordinator_loses_power`.

**Cost.** One probe every 5 s while a worker waits.
