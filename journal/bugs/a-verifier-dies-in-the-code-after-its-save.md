# A verifier dies in the code after its target's save

**How it showed.** A DeepSpeed script's masks took unequally many draws on its ranks, and rank 0 copied or deleted a checkpoint after each save. Its verifier ended with `FileNotFoundError`, and nothing was proved or withdrawn. 0.4.0.dev5 proved the first such save.

**Found by** an independent review of the fixes of `verify`.

**Cause.** It is a cost of [this fix](a-position-that-moves-after-a-save-is-proved.md). The verifier goes on to the next step to prove the draws, and the script looks for a checkpoint that no verifier writes. The same code already ended every proof that passed such a save.

**Fix.** None. We did not try to certify the copy before going on. The next proof would pass over that copy, whose draws are unproved, and die in the same code. To undo the other fix would bring back a wrong `clean`, which is worse.

**Later.** [The script now finds its target's save](../what-a-proof-may-take.md). The earlier ones are still missing.

**Test.** `test_a_script_that_draws_unequally_and_reads_its_save_is_proved`, and the expected failure `test_a_proof_passes_a_save_that_its_script_then_reads`.

**Cost.** None.
