# A sum that only some ranks watch crashes a healthy job

**This bug is open.** It came with [the twins of sums](bug-small-error-in-a-sum-is-never-seen.md), which stay, since the bug that they mend gave wrong answers and this one costs only the job's time.

**How it showed.** One stage skipped its optimizer's step, and then all ranks summed a number for a log. Gloo ended the job over a message of the wrong size. So it did for a sum in a future's callback, which ran on the job's thread on one rank and on gloo's on the others.

**Cause.** Each rank decides alone whether a sum has a twin, by its own thread and its own place in the step. A twin that meets none is paired with its peers' next collective.

**What was considered.** Ranks cannot agree beforehand, since one that is not watching would not answer. Twins up to the end of the step would mend the first case, but double the sums of every evaluation and expose those to the second. Twins that wait for the tally would need a copy of all of a step's summands. None of these was built. `screen="light"` has no twins.

**Test.** `test_nor_does_a_sum_after_a_step_that_only_some_ranks_skip` in `tests/torch/test_differences.py` passes at `light`, and is a strict expected failure at the default.
