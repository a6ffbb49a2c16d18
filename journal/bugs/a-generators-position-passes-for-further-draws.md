# A damaged position of a generator passed for further draws

**How it showed.** A bit of the position of one rank's generator flipped before a DeepSpeed save. Proving that step and then a later one called wrong weights `clean`.

**Found by** an independent review of the PyTorch jobs.

**Cause.** [A proof from a copy](an-unproved-generator-becomes-clean.md) takes the run's record if draws lead to it from the verifier's state, and a later position is just that.

**Fix.** The record also has each generator as it was at the save. Further draws count only if that is the verifier's state.

**Test.** `test_a_clean_copy_does_not_vouch_for_a_damaged_generator[its position]`.

**Cost.** The record is twice as large, at some tens of kilobytes.

[A position that moves after the save](a-position-that-moves-after-a-save-is-proved.md) needed a fix of its own.
