# A verifier overwrote the script's own files

**How it showed.** After a proof of step 4, a loop's log, `best.pt` and `final.pt` described step 4, and not the run's end.

**Cause.** Only the launcher entered a private view of the files.

**Fix.** `verify` starts its command in that view. On a node that the view does not reach, the library enters one as it is imported.

**Test.** `tests/torch/test_verify_files.py::test_a_loop_of_ones_own_writes_nothing_as_a_verifier`

**Cost.** Every verifier needs leave to make a mount namespace, and proved step logs are no longer pruned.
