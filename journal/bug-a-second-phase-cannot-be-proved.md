# A script's second phase cannot be proved

**How it showed.** `verify` of a second `Trainer`'s checkpoint is refused.

**Found by** an independent review of the frameworks.

**Cause.** The first audit of a process takes the verifier's order.

**Still open.** No fix has been tried. A verifier would have to train the earlier phases in its private view first.

**Test.** `test_a_scripts_second_phase_is_proved`, an expected failure.
