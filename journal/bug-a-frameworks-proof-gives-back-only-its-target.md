# A framework's proof gives back only its target

**How it showed.** A retry proved step 12, and the sound step 8 stayed withdrawn.

**Found by** an independent review of `verify`'s retries.

**Cause.** A verifier compares a framework's files only at its target, so [it may not vouch for the others](bug-frameworks-proof-gives-back-what-it-passes.md).

**Still open.** No fix has been tried. It would have to compare each checkpoint that it passes.

**Test.** `test_a_proof_gives_back_the_sound_checkpoints_on_its_way`, an expected failure.
