# A full replay missed an error in the sum of the micro-batches

**How it showed.** A trainer without a self-check ran at `replay_share=1`. One chip flipped a bit as it added up its micro-batches. There was no alarm, and `resume` gave a wrong checkpoint as `clean`.

**Found by** an independent review of the exact library.

**Cause.** Samples compare `Gradient.parts`, and the tally compares `values` with `whole.checksum`. Nothing tied the two together. The stand-in does it itself, which hid the gap.

**Fix.** The audit fails a gradient whose parts' checksums do not add up to the whole's, or that has a failed part. Witnesses then replay all of it. The chain is now closed: parts by samples, their sum by this, the exchange by the tally, the update by the replicas.

**Test.** `tests/exact/test_own_trainers.py::test_a_full_replay_covers_every_micro_batch_and_their_sum`, with a trainer that does only what `job.py` asks.

**Cost.** One addition of integers for each micro-batch.
