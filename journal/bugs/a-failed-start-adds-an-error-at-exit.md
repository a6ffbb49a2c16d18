# A failed start added an error at exit

**How it showed.** A verifier that was refused for its spool also printed an `AttributeError` as it ended. Found in that job's log.

**Cause.** The audit is listed as active before its constructor has ended, and closing it read `_turn`, which was set only later.

**Fix.** It is set first.

**Test.** `tests/torch/test_failed_start.py`.

**Cost.** None.
