# A buffer that one rank wrote after its early tally stopped a healthy job

**Found by** an independent review of [the early tally](../the-wait-in-a-quiet-step.md).

**How it showed.** One of 16 ranks ran a batch norm after `backward()`, in one step. The job stopped, and that host was a suspect.

**Cause.** Only a rerun tells a script's uncounted write from damage. There is none after an early tally, and we had counted the change as damage.

**Fix.** The early tally compares constant buffers and holds them again. A later change is damage only if no software has had a pointer to that buffer since.

**Test.** `test_a_healthy_job_waits_for_no_quiet_tally_and_keeps_its_bits`, for a late write, in `tests/torch/test_early_tally.py`.

**Cost.** Damage is missed if it strikes between that tally and the gradient's end, in a buffer whose pointer a kernel takes in that time.

**Since.** The early tally was [taken out](../the-wait-in-a-quiet-step.md#why-it-was-taken-out), with this fix and its test. It was never released.
