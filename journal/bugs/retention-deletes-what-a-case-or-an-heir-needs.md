# Retention deleted what an open case or another run needed

**How it showed.** A job went on with too few ranks to replay an open case, and pruned its rescue checkpoint, so the chip was never named. Another pruned the checkpoint that a second run had just begun from.

**Found by** an independent review of the exact library.

**Cause.** Retention knew of neither.

**Fix.** It keeps the checkpoint before each open claim's step. A run that begins from another's checkpoint pins it in `begun-from/`, and the pin holds until the new run's folder has a later clean checkpoint.

**Test.** `tests/library/test_retention.py::test_the_checkpoint_that_an_open_case_needs_is_kept`, and the next.

**Cost.** One checkpoint for each. If the new run is deleted or never proved, its pin stays until a person removes it.
