# A wrapped loader repeated data on other ranks

**Found by** an independent review of checkpoints. Three ranks went on as two, and trained on 20 rows again without consent.

**Cause.** The refusal looked only at the types of `extra`'s own values.

**Fix.** It counts each object that asks a loader for its state. It costs nothing.

**Test.** `test_a_wrapped_loader_goes_to_other_ranks_only_by_consent`.
