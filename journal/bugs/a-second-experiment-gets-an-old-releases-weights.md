# A second experiment gets the weights of an old release's run

**How it shows.** A `Trainer` run ended under 0.4.0.dev1. After an upgrade, a job with another learning rate in that output folder trained nothing, and saved the first run's weights as its own. It logged that no step was trained.

**Found by** an independent review of upgrades.

**Cause.** That release did not note a run's command, so [the check](a-second-experiment-gets-the-first-ones-weights.md) has nothing to compare with.

**Still open.** No fix was tried. To refuse without a note would stop every job's first restart after an upgrade. The checkpoint's own optimizer and configuration could be compared instead.

**Test.** `test_a_second_experiment_is_told_from_an_old_releases_run`, an expected failure.

**Closed.** [Never resume unless asked](../never-resume-unless-asked.md) needs no note of the command.
