# A label in an optimizer's group kept a wrong update from naming its chip

**How it showed.** With `"name": f"rank {rank}"` in a group, a chip whose update was wrong was only a suspect.

**Found by** an independent review of the PyTorch fixes.

**Cause.** Replicas vote on an update only if they had the same settings, and every key of a group counted as one.

**Fix.** Only PyTorch's own optimizers are voted on, and they read no text that is not among their defaults. Such a key is left out.

**Test.** `test_a_label_in_each_ranks_group_excuses_no_faulty_chip` in `tests/torch/test_unlike_inputs.py`.

**Cost.** None.
