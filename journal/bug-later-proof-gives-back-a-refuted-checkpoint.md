# Open: a later proof gives back a checkpoint that a verifier refuted

**How it shows.** A checkpoint holds a wrong value in `extra` that the next step overwrites. Its proof fails, and withdraws it. A proof of a later checkpoint then rightly succeeds, and the refuted one is
`screened` again. A restart takes it only if every later checkpoint and the `clean` copy are lost. It is never `clean`.

**Cause.** The ledger keeps how far each attempt's steps are proved, and a dissent does not say whether a step differed or only the checkpoint's files.

**What was considered.** Keeping every checkpoint withdrawn at which a dissent stands. One faulty verifier would then leave a healthy run doubtful for good, as a follower never goes back. A fix needs that
distinction in the dissent, and a proof that reports the checkpoints on its way which it matched. No change has been tried yet.

**Test.** `tests/torch/test_verify_files.py::test_a_later_proof_does_not_give_back_a_checkpoint_that_it_differs_from`, an expected failure.
