# A framework's proof gave back a checkpoint that it passed without comparing

**How it showed.** A `Trainer`'s best metric was wrong in checkpoints 3 and 6, and was then replaced. A proof of 6 failed and withdrew both. A proof of 9 rightly succeeded, and 3 was `screened` again.

**Cause.** For a loop of one's own, the step log has a fingerprint of all that a checkpoint holds. For a framework, only the files say that, and a proof copies only its target. The judge ended a doubt once the steps were proved.

**Fix.** For a framework's checkpoint the judge counts only its own proof, and those of the checkpoints that led to it. That holds for every kind of doubt, and for a restart that has loaded such a checkpoint. To compare each on the way would not do: it may have been moved, or be a rescue, which no verifier saves.

**Test.** `test_a_frameworks_proof_gives_back_no_checkpoint_on_its_way_that_differs` in `tests/torch/test_verify_files.py`; the judge's transcript `uncompared.txt`.

**Cost.** A sound checkpoint keeps its mark behind the `clean` copy, and a new run that is to begin from it needs one more proof. `status` does not count it.
