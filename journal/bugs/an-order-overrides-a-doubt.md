# `REPLAYAUDIT_RESUME` loaded a doubtful checkpoint with only a warning

**How it showed.** An independent review of a newcomer's use of `Trainer` gave a named chip's checkpoint in that variable. [The first fix](loads-escape-the-check-of-grade-and-doubts.md) only warned. Reading all loads again showed four more: another run's checkpoint escaped `REPLAYAUDIT_ACCEPT`, a doubtful best model was loaded, a start from scratch lost the doubt about weights of its own run, and a loop's `resume=` silently replaced the variable's path.

**Cause.** This run's marks, another run's, and the files each had a check of their own, and each load called only some.

**Fix.** `vetting.vet` checks files, grade and doubts before anything is loaded. `restart.objection` and `restart.taints` are gone.

| load | what `vet` does |
|---|---|
| A path from the script or the variable | Refuses a taint, a dispute, a grade below `accept`, and a doubt that is not accepted |
| The service's offer, or a report-only loop's newest | Looks up other runs' marks. `resume` has applied the other rules |
| Weights at step 0 | As for a path, without `accept`. An accepted doubt taints, since no lineage carries it |
| `Trainer`'s best model | Likewise, unless the job saved it itself, and so shares its doubts |

Two things stay outside it, since they choose or depend on the job: the fallback from damaged files, and whether a checkpoint belongs to the training in this folder.

**Test.** `tests/frameworks/test_asking.py` crosses five ways to ask with nine states, in six kinds of job, and follows the refusals' advice. See also `test_choices.py`, `test_a_start_from_scratch_keeps_the_mark_on_its_own_runs_weights` and `test_a_best_model_that_is_in_doubt_is_loaded_only_if_that_is_accepted`.

**Cost.** A start by order waits up to 30 s for a service that is away, where it waited 2 s. Another run's checkpoint is hashed once more.
