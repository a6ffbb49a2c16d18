# A sum that only some ranks watch crashes a healthy job

**This bug is open in part.** It came with [the twins of sums](small-error-in-a-sum-is-never-seen.md), which stay, since the bug that they mend gave wrong answers and this one costs only the job's time.

**How it showed.** One stage skipped its optimizer's step, and then all ranks summed a number for a log. Gloo ended the job over a message of the wrong size. So it did for a sum in a future's callback, which ran on the job's thread on one rank and on gloo's on the others.

**Cause.** Each rank decides alone whether a sum has a twin, and which known sums to try, by its own thread and its own place in the step. What meets no partner is paired with the peers' next collective.

**Fix.** Every rank makes twins until the step's end, whether or not its optimizer has stepped. On a CPU no callback is watched, on whichever thread it runs.

**Open.** The script itself may make one sum on another thread on only some ranks, or inside the marked function on some and after it on others. Ranks cannot agree beforehand, since one that is not watching would not answer.
Watching every thread would mix a data loader's or a checkpoint writer's sums into the step, at other places on each rank.

**Test.** `test_nor_does_a_sum_after_a_step_that_only_some_ranks_skip` and `test_nor_does_one_that_is_made_in_an_unusual_way` in `tests/torch/test_differences.py`. `test_nor_does_one_that_only_some_ranks_make_on_the_jobs_thread` is a strict expected failure.

**Cost.** Twice the traffic of sums that follow the optimizer's step, such as an evaluation's. A callback whose future was done already used to be checked.
