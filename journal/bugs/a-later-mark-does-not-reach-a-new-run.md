# A mark that came later did not reach the run that had gone on from the checkpoint

**How it showed.** A chip spoilt steps of one run, unseen. A second run began from its `screened` checkpoint, on other hosts. Then the chip was named, and the second run's checkpoints
were still recommended. So were those of a run whose folder had been moved.

**Cause.** A new run looks for marks only as it begins, and the service follows no lineage into another run.

**Fix.** The new run's first start lists the chips of the other run's unproved steps as its own, from that run's folder. So a naming in any run puts it in doubt, and its heirs too.

**Test.** `test_a_naming_in_another_run_puts_inherited_steps_in_doubt` and `test_a_naming_puts_no_inherited_steps_in_doubt_that_were_proved_before`, in `tests/torch/test_named_chips.py`.

**Cost.** 16 bytes a chip in the folder for each start, and in the ledger for each inherited chip. A later proof in the other run does not end the new run's doubt.

**Since.** That passed on only namings. [Another fix](a-later-dissent-does-not-reach-a-new-run.md) passes on the rest.
