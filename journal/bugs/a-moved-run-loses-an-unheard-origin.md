# A run that was moved lost an origin that the service had never heard of

**How it showed.** A run began from another's checkpoint, and its evidence was lost with its hosts. Its folder was moved, and it went on there. Then the first run's host became a lone suspect, and the moved run's checkpoints were still recommended.

**Found by** an independent review, from reading [an earlier fix](an-outage-cuts-a-run-off-from-its-origin.md).

**Cause.** A moved run gives its former self as its origin, and the service goes on from there by its ledger, which had nothing.

**Fix.** If the service lists no checkpoint of the attempt that a moved run loads, the origin brings the former run's own along, unless a proof lies between them. The service follows both.

**Test.** `test_a_doubt_reaches_a_moved_heir_whose_first_starts_evidence_was_lost` in `tests/torch/test_named_chips.py`.

**Cost.** An origin has a new field, `earlier`, which older nodes ignore.

**Since.** An independent tester showed that a run which moves to a shared service still lost its origin, since its former own service had heard of it. Only the present service counts now (`test_a_run_that_moves_to_a_shared_service_tells_it_of_its_origin`).
