# Weights that a framework's hook loaded lost their taint

**How it showed.** An independent review of the connectors loaded a tainted checkpoint's weights in Lightning's `on_train_start`. The heir was proved `clean`.

**Cause.** [The fix for late loads](weights-that-are-loaded-late-lose-their-marks.md) was only in `Audit`.

**Fix.** `FrameworkAudit` reads the weights' sources again as its first step begins, and at its first micro-batch. By then an attempt has begun, so a load that late begins another, which notes its origins.

**Test.** `test_weights_that_a_hook_loads_before_the_first_step_bring_their_taint`.

**Cost.** Two tallies at step 0.
