# A chip that had trained on one host cast no doubt when it was named

**How it showed.** A PyTorch job trained on three hosts, then on one, whose chip erred unseen, and then on three again. Another run named that chip. `resume` still recommended the last checkpoint, which was corrupt.

**Found by** an independent tester who attacked [the fix for the exact job](one-hosts-steps-become-clean.md).

**Cause.** A start's list of chips travels with its reports, and the service ignores a one-host job's reports in a run that has had several hosts.

**Fix.** A job that goes on from unproved one-host attempts, of its own run or another, sends their chips and their time as an earlier launch.

The first fix listed those chips as the job's own, under the older date. Another tester showed that this doubted a job for a chip that was repaired in between, and missed a new run and a copied folder.
A third showed that a run which was always on one host must send none, as the service has heard of its starts (`test_the_starts_of_a_run_that_was_always_on_one_host_are_not_told_again`).

**Test.** `test_a_larger_job_tells_of_the_chips_that_trained_on_one_host` in `tests/torch/test_named_chips.py`, and `TestAnEarlierLaunchAnswersForItsOwnChipsAndTime` in `cmd/replayaudit`.

**Cost.** A launch has a new field, `earlier`, which older nodes ignore.

**A later fix.** Several ignored starts in a row counted as one, so a chip that was repaired between two of them cast a false doubt. An independent tester of runs that begin from other runs found that.
The earlier launch now lists each start with its own chips and time, in a new field, `starts`. Older nodes ignore it, and doubt as before.
`test_ignored_starts_on_one_host_each_keep_their_own_time` in `tests/exact/test_restarts.py` and `TestEachOfSeveralEarlierStartsAnswersForItsOwnChipsAndTime` in `cmd/replayaudit` show it.
