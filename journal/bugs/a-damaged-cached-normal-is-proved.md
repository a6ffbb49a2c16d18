# A damaged cached normal number was proved

**How it showed.** NumPy's spare normal number was damaged on one DeepSpeed rank at a save. Proofs of each save in turn gave `clean`, while one long proof withdrew.

**Found by** an independent review of the fixes of `verify`.

**Cause.** Generators were compared by their next words, which leave that number out. Python's and PyTorch's had the same gap.

**Fix.** States are also compared by their next normal number, which needs no knowledge of their layout. The script may cache another between the save and its next step. So the run's record counts only if its next normal is one that the verifier's generator gives on the way there, from any of the four alignments of its words. A cached number that is lost looks like one that was used. That counts as a move, which [the ranks must share or a verifier repeat](a-position-that-moves-after-a-save-is-proved.md).

We rejected comparing the number with the verifier's at its next step. Copies of earlier releases lack that state, and a verifier that seeds its workers has another number there.

**Test.** `test_a_clean_copy_does_not_vouch_for_a_damaged_cached_normal`, whose 21 cases all failed before, and `test_a_healthy_cached_normal_is_taken`.

**Cost.** Nothing in a step. A start from a clean copy draws at most two normal numbers for each word that the run drew after that save.
