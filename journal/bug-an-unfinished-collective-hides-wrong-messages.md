# An unfinished collective hid every wrong message of its step

**This bug is open in part.**

**How it showed.** A job began a sum in the marked function, and waited for it afterwards. A chip spoilt that sum, or a broadcast in the same step. Nothing noticed, and the checkpoints were `screened`. A send that nobody waited for had the same effect.

**Cause.** The ranks' terms cancel only when everything has arrived, so a tally ignored them while any collective was unfinished.

**Fix.** A send is complete at its launch. And the tally waits for a collective in any group that has had a sum of real numbers, since its ranks are about to meet for a known sum anyway.

**Open.** To wait for a receive, or in another group, would hang a job whose peers begin their half only after the tally. And a result that the job has written in is gone. There the terms are still ignored, and if that is in the gradient, the report and the certificate say so.

**What was tried.** Each rank left out the terms of its unfinished collectives, and added a mark that cancels only if the whole group does so. That caught the expected failure's damage.
It was not kept. A result that arrives on another thread just afterwards would enter half of its terms, and stop a healthy job. It also does nothing for a receive, or for a collective that only some ranks have finished.
Those need the ranks to agree on what to leave out, in a further round at each such tally, which has not been tried.

**Test.** `test_a_collective_that_outlasts_the_gradient_hides_no_error` and `test_such_a_job_is_told_what_is_not_checked` in `tests/torch/test_differences.py`. `test_nor_does_one_in_a_group_without_sums_of_real_numbers` is a strict expected failure.

**Cost.** Such a sum no longer overlaps with what follows the tally. A script that never waits for it, and writes its result through `.data`, is now [stopped](bug-sums-that-look-wrong-stop-a-healthy-job.md).
