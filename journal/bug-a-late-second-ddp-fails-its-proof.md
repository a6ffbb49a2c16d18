# `verify` withdraws a healthy run whose second DDP joins just after a proved checkpoint

**How it showed.** The proof said that the second model's first step differed, and all hosts were suspects.

**Found by** an independent tester who attacked the last fixes.

**Cause.** From the code: in the run that step had the DDP's initial buckets, and a start from the checkpoint gives it the later ones.

**Fix.** None yet. Left to try: keep with each checkpoint which DDPs had run by then.

**Test.** `test_so_can_one_whose_second_model_joins_just_after_a_proved_checkpoint` in `tests/torch/test_named_chips.py`, which is expected to fail.

**Cost.** None.
