# Caps hid a halt, or the case that stopped a job

**Found by** an independent review, for the first two rows. We found the others by reading their neighbours.

| how it showed | cause | fix |
|---|---|---|
| A new run began from a halted run's step 20, once 4,096 newer checkpoints existed | The job searched the list, and took absence for soundness | It asks the judge about the state itself. So it does for its own checkpoints, and a former service's, where it used to guess from a neighbour |
| After 330 repaired steps, `status` did not list the case that stopped the job | Past the budget only a lone suspect's case was recorded in full | So is an attempt's first unresolved case of each kind of work, and each new pair of a damaged link |
| 1,024 later cases pushed that case out | The oldest decided case was evicted | Resolved ones go first |
| So did a backlog of 100 earlier ones, in `status` | It listed them as they were recorded | It lists the last steps first |
| A checkpoint that was disputed for a damaged file lost its mark when it left the list | Only spoiled steps outlived it | The judge keeps the names of those states |
| An origin's notes were ignored behind 64 newer origins, or if a node saw its folder but found too many | The walk just ended | It counts as unseen |
| A halt behind 64 moves, or a dissent behind 256 copies, was missed | Likewise | The bounds are gone |
| After a flood, a halted chip's later misses seemed lost for good | Only cases with claims were listed | Summed-up ones are too |

We did not put suspects into the summaries. A summary waits until the job reports a later step, which a stopped job never does. Nor is every unresolved case recorded: a job that is not deterministic has one in each step, with other witnesses each time.

**Test.** The last four of internal/judge/caps_test.go, `TestAnOriginThatDoesNotFitInAnAnswersListCountsAsUnseen`, `test_a_new_run_is_refused_a_halted_runs_checkpoint_that_is_not_listed` and tests/torch/test_unlisted_checkpoints.py.

**Cost.** One more question for a checkpoint that is not listed, and at most one more case for each attempt and kind of work.
