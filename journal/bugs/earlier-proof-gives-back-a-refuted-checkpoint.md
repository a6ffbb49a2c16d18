# A proof of an earlier checkpoint gave back a refuted one

**How it showed.** Step 8 differed in `extra` and was withdrawn. After a proof of step 4 it was offered again.

**Cause.** A difference at a proof's end was recorded at the proof's first step, and ended once that step was proved.

**Fix.** A dissent covers a range of steps, and lasts while any of them is unproved. The range also reaches back to a checkpoint on the way whose `extra` differed.

**Test.** `tests/torch/test_verify_whole_script.py::test_a_proof_of_an_earlier_checkpoint_does_not_give_back_a_refuted_one`

**Cost.** A new field in reports and in the ledger.
