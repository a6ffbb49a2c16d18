# Healthy jobs deadlocked now and then on PyTorch 2.11

**How it showed.** Nine tests of `make test-oldest` ended with "the job hangs", different ones each time. Most were writing a checkpoint.

**Cause.** Two locks, taken in opposite orders. There, gloo's worker frees a finished collective while it holds its queue's lock, and waits for the GIL to free the tensors. The audit's override called the next collective's kernel directly, which keeps the GIL, and waited for the queue's lock. Without the audit, PyTorch lets go of the GIL first.

**Fix.** The overrides of collectives now sit just above the kernels, and reach them through the dispatcher, which lets go of the GIL. That is so on every version. At first a second audit in the process then hid all collectives from the first, as an independent review found. Now each hears them, and the test shows that too.

**Test.** `test_a_collective_does_not_hold_the_gil_that_gloo_needs_to_free_the_last_one` in tests/torch/test_old_pytorch.py. Without the fix it hangs under `make test-oldest`. PyTorch 2.16 did not deadlock.

**Cost.** One more Python call for each collective.
