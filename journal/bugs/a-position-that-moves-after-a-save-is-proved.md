# A generator's position that moved after a save was proved

**How it showed.** One rank's generator skipped ahead between a DeepSpeed save and the next step. Proving that save and then a later one called wrong weights `clean`. TorchTitan and Megatron-Core share the code.

**Found by** reading [the fix for a position that moves before the save](a-generators-position-passes-for-further-draws.md).

**Cause.** The first proof ended at the save, and the second took the run's record of the generators at the next step. Neither ran what lay between.

**Fix.** The ranks count the draws that lead from the verifier's state at the save to that record. If all have the same counts, no single host's damage is among them. Otherwise the verifier goes on until the script's next step begins, and adds its own states there to the copy. A proof passes over a copy whose counts are neither unanimous nor the verifier's own. It begins earlier, and so runs those draws itself.

Two simpler rules were rejected by reasoning. To pass over every copy with draws after it would send each proof of a job that saves by epochs back to step 0. To trust only the verifier's own draws fails with persistent workers, whose seed a resumed verifier draws once more than the run did.

**Test.** `test_a_clean_copy_does_not_vouch_for_a_position_that_moves_after_the_save`, and for a healthy script `test_a_proof_begins_at_a_copy_after_which_only_one_rank_draws`. A GPU's offset is counted too, but that has not run on a GPU.

**Cost.** None if all ranks draw alike. Otherwise a verifier also runs what follows its target's save, such as an evaluation, as it does for every save that it passes. A script that fails or ends there is not proved. A proof is longer if such a copy is of an earlier release, or was made before the run's next step began.

**What is left.** The very same move on every rank counts as the script's. A restart from the copy still takes the run's record. It is only `screened`, and its proof then differs.

**Later.** [The verifier always goes on](../what-a-proof-may-take.md), and the ranks no longer vote.
