# A later dissent, dispute or lone suspect did not reach the run that had gone on from the checkpoint

**How it showed.** A second run began from the first one's `screened` checkpoint. Then a verifier withdrew that, and the second run's checkpoints were still recommended.
So were `clean` ones that descended from another run's disputed checkpoint.

**Cause.** The service followed no lineage into another run. [An earlier fix](a-later-mark-does-not-reach-a-new-run.md) passed on only namings.

**Fix.** A start from another run's checkpoint lists it as its origin, and the ledger has that ahead of any certificate. Before a node answers about a run, it asks the judges of its origins, and of theirs.
An origin in doubt puts that step in doubt in the new run, until either run proves it. A disputed one disputes all that descends from it.

**Test.** `test_a_new_run_gets_a_mark_that_its_origin_got_after_it_had_begun` in `tests/torch/test_restarts.py`, `test_a_lone_suspect_of_later_steps_puts_the_heir_in_doubt` in `tests/torch/test_named_chips.py`,
`test_a_new_run_tells_the_service_which_clean_checkpoint_it_began_from` in `tests/exact/test_restarts.py`, and the last two in `cmd/replayaudit/launches_test.go`.

**Cost.** A new field in a launch, which older nodes ignore. Each answer about such a run, and each refresh of its pins, looks through the other run's checkpoints. A run keeps its first 1,024 origins.

**Since.** That left out runs with different services. [Another fix](a-later-doubt-does-not-reach-another-service.md) covers them.
