# A refusal hangs a restart whose checkpoint some hosts do not see

**Found by** its author's test and by an independent review, before any release.

**How it showed.** Two of three hosts could not see the checkpoint to resume from. The job hung, where it should have been refused.

**Cause.** Refusals had just begun to [share rounds](../a-restart-in-few-rounds.md). A rank that objects waits in a round, and the others go on to their next.
But on the way there they fetched a digest, which the objecting ranks had not posted.

**Fix.** The ranks settle their refusals before that fetch. No other code that goes ahead fetches from a single rank.
Looking for the like, we found that a refused job on one host skipped the barrier behind which rank 0 takes a mark of damage back. Ranks may now take rounds as they clean up.

**Test.** `test_hosts_that_do_not_see_a_checkpoint_do_not_have_it_marked`, in `tests/torch/test_state.py`, and `test_ranks_can_wait_for_each_other_as_they_clean_up_after_a_refusal`.
