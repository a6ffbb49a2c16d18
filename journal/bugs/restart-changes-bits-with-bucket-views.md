# A restart changed the bits of a job that zeroes its gradients in place

**How it showed.** With `set_to_none=False`, a restarted DDP job ended on other weights, if it had bucket views or used `begin_gradient`.

**Cause.** DDP divides a gradient that lies in its bucket, and multiplies any other by the reciprocal. Loaded gradients lie in no bucket, and the second run of the first step put them back. The warm-up for `begin_gradient` skipped any model that had gradients.

**Fix.** A rerun keeps the views that DDP has made. The warm-up sets the gradients aside, and always runs.

**Test.** `test_a_restart_has_the_same_bits_if_gradients_are_zeroed_in_place` in `tests/torch/test_restarts.py`.

**Cost.** One sum of zeros at such a restart, with a second set of gradients in memory while it lasts.
