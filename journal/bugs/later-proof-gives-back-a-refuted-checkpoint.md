# A later proof gave back a checkpoint that a verifier had refuted

**How it showed.** A checkpoint held a wrong value in `extra` that the next step overwrote. Its proof failed, and withdrew it. A proof of a later checkpoint then rightly succeeded, and the refuted one was `screened` again. A proof that saw such a difference on its way said nothing of it.

**Cause.** The ledger kept how far each attempt's steps are proved, and a dissent did not say whether a step differed or the checkpoint itself.

**Fix.** A dissent now says so, and a proof sends one for each checkpoint on its way that differs. Such a checkpoint stays withdrawn until it has a `clean` copy of its own, and not just one of the same step under another name. Once its steps are proved, `status` no longer counts it, so a faulty verifier does not leave a healthy run doubtful for good.

**Test.** `test_a_later_proof_does_not_give_back_a_checkpoint_that_it_differs_from` and `test_a_proof_withdraws_a_checkpoint_on_its_way_that_differs` in `tests/torch/test_verify_files.py`; the judge's transcript `refuted.txt`.

**Cost.** A new field in dissents. A sound checkpoint that a faulty verifier refuted stays withdrawn behind the later `clean` one.
