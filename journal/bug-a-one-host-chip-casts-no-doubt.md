# A chip that had trained on one host cast no doubt when it was named

**How it showed.** A PyTorch job trained on three hosts, then on one, whose chip erred unseen, and then on three again. Another run named that chip. `resume` still recommended the last checkpoint, which was corrupt.

**Found by** an independent tester who attacked [the fix for the exact job](bug-one-hosts-steps-become-clean.md).

**Cause.** A start's list of chips travels with its reports, and the service ignores a one-host job's reports in a run that has had several hosts.

**Fix.** A job on several hosts that goes on from unproved one-host attempts lists their chips as its own, and dates its start from theirs.

**Test.** `test_a_larger_job_answers_for_the_chips_that_trained_on_one_host` in `tests/torch/test_named_chips.py`.

**Cost.** If such a chip is named, all unproved steps of that start are in doubt.
