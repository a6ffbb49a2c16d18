# A job could hang as it ended during a background save

**How it showed.** Once, a test's job hung in its last save, before the background writers had written anything. Some sixty more runs did not hang.

**Cause.** Inferred, since no stack was caught: `finish` took the audit's kernels out of PyTorch's dispatcher, collectives among them, while the
writer's thread was calling them. That is not safe, and a writer that fails there leaves its peers waiting.

**Fix.** `finish`, and a stop by the audit, wait for the writers first. They did so a moment later anyway.

**Test.** `tests/torch/test_keeping.py::test_the_audit_ends_only_once_the_background_writer_has`

**Cost.** None.
