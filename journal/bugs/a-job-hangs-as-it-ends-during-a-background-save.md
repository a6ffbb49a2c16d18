# A job could hang as its audit ended during a background save

**How it showed.** Once, a test's job hung in its last save, before the background writers had written anything. Some sixty more runs did not hang.
An independent review made it fail within seconds, by having the C library overwrite memory as it is freed.

**Cause.** Ending the audit takes its kernels out of PyTorch's dispatcher, collectives among them, and PyTorch frees each at once. A writer's thread that
was inside one, waiting for the interpreter, then read freed memory. If that had been used again, the writer failed with `interpreter == pyinterpreter_`, and left its peers waiting.

**Fix.** The kernels are never freed. `finish`, and a stop by the audit, also wait for the writers first. That alone left out `close`, and a report-only audit that fails
while training goes on.

**Test.** `tests/torch/test_keeping.py::test_a_writer_survives_an_audit_that_ends_without_waiting_for_it`, and `test_the_audit_ends_only_once_the_background_writer_has`

**Cost.** A few dozen small objects stay for each audit that a process has run.
