# A `clean` copy held scores that nothing had proved

**How it showed.** A chip got a validation loss wrong. Lightning's checkpoint became `clean` with that score, which decides what is kept as the best model after a restart.

**Cause.** A proof left out the state of `ModelCheckpoint`, whose paths and rankings depend on restarts.

**Fix.** Each score in the copy must be one that this verifier or an earlier one has got, and none that is better than one in it may be missing.

A copy may be saved before its step is scored, and Lightning does not score it again. The first fix took that score as given. Now a verifier runs on to the end of its step, and leaves its scores with the copy before that is certified. If the next proof finds another, it refuses and does not dissent, since the first verifier may have erred, and no new try could show that.

If a callback keeps only the best, all ranks keep the same checkpoint. So the verifier also notes each rank's score, and misses none that beats the kept one on every rank (`test_a_proof_fails_on_the_lack_of_a_score_that_all_ranks_would_keep`, and the test after it).

**Open.** A score that a chip has made too bad to be kept leaves no wrong value, only a gap, and healthy jobs leave the same gap. Lightning keeps a score only if it is better on every rank, and saves only rank 0's. If it keeps several, each rank drops its own worst, so a score may beat one of rank 0's on all ranks and still be rightly turned down. A callback that goes by steps or time takes an old score, which a restart does not have. And a restart may empty a ranking. So gaps are looked for only in shared or sole best scores of whole validations since the last restart. No weight depends on any of these.

**Test.** `test_a_proof_compares_the_scores_of_the_best_checkpoints` in `tests/frameworks/test_lightning.py`, the three after it, and `test_or_among_the_best_two`, which is expected to fail.

**Cost.** A job whose monitored metric does not repeat bit for bit cannot be proved, and trying withdraws its checkpoints. An epoch's mean does not repeat if the proof begins within that epoch. A proof may run one more validation. After a verifier's wrong score, a person must remove its copy.

**Closed** by [recording every rank's scores](../recording-facts.md): `test_a_proof_misses_no_score_that_belongs_among_the_best_two`.
