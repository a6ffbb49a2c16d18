# A restart's attempts skipped ahead if the service had not heard of its run

**How it showed.** [The case of misnamed records](misnamed-records-block-a-run.md) failed again. The evidence got through, but the restart's attempt had eight digits, and was not 2.

**Found by** a second run of an independent review's cases.

**Cause.** [Only the service confirms a start's attempt](hosts-confirm-a-rolled-back-folder.md) since a later fix. For a run that it does not know, `status` prints no JSON, which the job took for an outage. The first fix was tested only in the agent, and the second only with a service that was down or knew the run.

**Fix.** "No such run" counts as an answer, since only a node that is up to date gives it.

**Test.** `tests/exact/test_restarts.py::test_attempts_do_not_skip_ahead_under_a_service_that_has_not_heard_of_the_run`

**Cost.** None. No release had this bug.
