# Open: a framework's proof gives back a checkpoint that it passes without comparing

**How it shows.** A `Trainer`'s best metric is wrong in checkpoints 3 and 6, and is then replaced. A proof of 6 fails and withdraws both. A proof of 9 rightly succeeds, and 3 is `screened` again. A restart takes it only if the `clean` copy and every later checkpoint are lost. It is never `clean`.

**Cause.** For a loop of one's own, the step log has a fingerprint of all that a checkpoint holds. For a framework, only the files say that, and a proof copies only its target.

**Test.** `test_a_frameworks_proof_gives_back_no_checkpoint_on_its_way_that_differs` in `tests/torch/test_verify_files.py`, an expected failure.
