# A frozen network that was built in `on_fit_start` tainted a healthy Lightning job

**How it showed.** The module left it out of `state_dict`, and it never changed. Every checkpoint was tainted.

**Found by** an independent tester who attacked the fix for [a weight that `state_dict` leaves out](a-weight-that-state-dict-leaves-out.md), which caused it.

**Cause.** Only weights that existed when the checkpoint was loaded could count as made by the script.

**Fix.** So does each weight that exists as training begins, unless the checkpoint has changed it, under any name.

**Test.** `test_a_module_may_leave_out_a_weight_that_a_restart_gets_back[built late]` in `tests/frameworks/test_lightning.py`.

**Cost.** Each start fingerprints the untrained weights once more.
