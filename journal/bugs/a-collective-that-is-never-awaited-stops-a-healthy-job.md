# A collective that was never awaited stopped a healthy job

**How it showed.** A script began a broadcast, a maximum, an all-gather or an all-to-all, polled `is_completed`, and then wrote in the result. It was stopped, with all as suspects.

**Cause.** It came with [the tally's wait for unfinished collectives](an-unfinished-collective-hides-wrong-messages.md). That took the script's values for what had arrived, since it looked for writes only in sums.

**Fix.** A result is checked as soon as `is_completed` tells the job that it is there. And the tally leaves out any result that the job is known to have written in.
An independent review found that a script which neither waits nor polls, and writes in the result of a gather or a scatter, was still stopped. Gloo's own copies count as writes there, so the audit had not looked.
Gloo makes a fixed number of them, and now only a write beyond those counts. One through `.data` is [still not noticed](sums-that-look-wrong-stop-a-healthy-job.md).

**Test.** `test_nor_does_another_collective_that_is_never_awaited`, `test_nor_does_a_gather_or_a_scatter_that_is_written_and_never_awaited` and `test_gloos_own_copies_into_a_result_excuse_no_damage` in `tests/torch/test_differences.py`.

**Cost.** The poll that finds a sum done also waits for its twin. If the job writes elsewhere in an unfinished gather's buffer, that gather is checked only when the job waits for it.
