# After an outage, a run recommended what descended from another run's refuted checkpoint

**How it showed.** An independent tester of the fixes found two ways, both with one service that was killed and hosts that were then replaced with their spools.
A verifier's dissent was left only in the first run's folder. Or the second run's first start was never heard of, and it went on from its own checkpoint. Either way `resume` gave a corrupt checkpoint of the second run.

**Cause.** The service passed on only what the first run's ledger had. And only a run's first start listed its origin.

**Fix.** The service reads [an origin's folder](a-later-doubt-does-not-reach-another-service.md) even if it knows that run, and holds the notes against that run's proofs. Every start lists the last origin that led to it, from the folder's `origins/`.

**Test.** `test_a_doubt_that_only_the_first_runs_folder_has_reaches_the_heir` and `test_a_doubt_reaches_an_heir_whose_first_starts_evidence_was_lost`, in `tests/torch/test_named_chips.py`.

**Cost.** Each answer about a run with an unproved origin lists a few folders, and waits up to three seconds if their storage hangs.

**Limit.** A node that cannot see the first run's folder goes by its ledger alone.
