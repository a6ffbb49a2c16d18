# Lightning experiments that differ only in `version_N` look like a restart

**How it showed.** It is what remains of [an independent tester's find](lightning-resumes-another-experiment.md). A script that is started again with another learning rate, and the same root, goes on from the first experiment's checkpoint.

**Cause.** Lightning's loggers take a new version at every start, so the audit leaves it out when it compares where two jobs save.

**What was tried.** Counting the version refused healthy restarts, as in `test_a_job_that_saves_under_its_loggers_version_restarts`. Settings cannot decide it either: a restart may change them on purpose, and a second experiment may differ only in code or data.

**Test.** `test_nor_are_those_that_differ_only_in_their_loggers_version` in `tests/frameworks/test_lightning.py` is expected to fail.

**Until then.** Give each experiment its own `default_root_dir`.

**Closed** by [refusing unclear starts](../refusing-unclear-starts.md): `test_a_job_with_a_new_loggers_version_goes_on_only_if_it_is_told_to`.
