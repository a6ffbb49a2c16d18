# A Lightning restart skipped twice with persistent workers

**How it showed.** A script read its data in order, from an offset that it resumed itself. Its restart was refused for its place in the data.

**Found by** an independent review of the fixes.

**Cause.** Persistent workers may draw other random numbers after a restart. So the audit skipped the done batches without a look at the first one.

**Fix.** In the first epoch the workers begin as they did before, so it looks.

**Test.** `test_persistent_workers_go_on_from_the_scripts_own_offset`.

**Cost.** None.

**Still open.** In a later epoch, another first batch may come from the offset or from the workers' draws. `test_so_do_they_in_a_later_epoch` is an expected failure.
