# `supervise` changed the grade that a job accepts

**How it showed.** It lowered `REPLAYAUDIT_ACCEPT=clean` to `screened`. And once it had started a job from a `clean` copy, each restart by torchrun went back to that: to step 5, from step 30.

**Found by** an independent review of the operator's tools.

**Cause.** It did not read that variable, and set it to its offer's grade for the job's whole life.

**Fix.** The variable is the default of `--accept`. A higher grade of the supervisor's own holds only until the job has saved; `REPLAYAUDIT_OFFERED_LATER` says so. Never raising the grade would be simpler, but after a dissent the first start must take nothing unproved.

**Test.** `TestASupervisorKeepsTheOperatorsGradeApartFromItsOwn` in cmd/replayaudit/supervise_sight_test.go. `test_a_supervisors_own_grade_holds_only_until_the_job_has_saved` in tests/torch/test_restarts.py.

**Cost.** One more variable to pass on.
