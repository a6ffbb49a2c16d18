# A verifier from step 0 saw the run's checkpoints

**How it showed.** A `Trainer` script that loads its last checkpoint by itself could not be proved. Found by an independent review of the fixes, before any release had it.

**Cause.** The time of `key` stood for the run's start, and the run had begun to touch that file against purges.

**Fix.** The attempts' files, which keep their times, count too.

**Test.** `tests/torch/test_isolation.py`.

**Cost.** None.
