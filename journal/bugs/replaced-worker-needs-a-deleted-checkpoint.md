# A replaced worker needed a checkpoint that retention had deleted

**How it showed.** A lost worker was started again with its first `--resume` path, and exited, though its peers held the state.

**Found by** an independent review of the exact library.

**Cause.** The checkpoint was loaded before the worker had met them.

**Fix.** If a later attempt has replaced it, the worker joins without a state, and fails only if no peer has trained.

**Test.** `tests/exact/test_reopening.py::test_a_replaced_worker_needs_no_checkpoint_that_retention_has_deleted`

**Cost.** A whole job that is given such a path is refused at `join`, and no sooner.
