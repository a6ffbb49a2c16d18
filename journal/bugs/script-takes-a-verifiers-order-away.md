# A verifier trained if its script passed an empty `verify`

**How it showed.** A script with `Audit(verify="", resume=None)` began a new attempt of the run under `REPLAYAUDIT_VERIFY`, and reported checkpoints that were only in its view.

**Cause.** An option overrides the environment, even if it is empty.

**Fix.** An empty option no longer overrides this variable.

**Test.** `tests/torch/test_verify_files.py::test_a_script_cannot_take_a_verifiers_order_away`

**Cost.** None.
