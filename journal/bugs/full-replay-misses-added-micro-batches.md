# A full replay missed micro-batches that were added in mid-run

**How it showed.** A trainer went from 2 micro-batches to 4 at `replay_share=1`. An error in the fourth raised no alarm, and its checkpoints were `clean`.

**Found by** an independent review of the exact library.

**Cause.** `Sampling` read `micro_batches` once, at the start.

**Fix.** Each step's schedule and share follow `len(gradient.parts)`, and the lineage keeps the lowest share. The tally checks that all ranks have the same number.

**Test.** `tests/exact/test_own_trainers.py::test_a_full_replay_covers_every_micro_batch_and_their_sum`, and the two after it.

**Cost.** One more field in each step's tally.
