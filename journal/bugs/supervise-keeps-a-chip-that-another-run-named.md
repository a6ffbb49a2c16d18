# `supervise` kept a chip that another run had named

**How it showed.** A job that repairs trained on it to the end, with two spares idle.

**Found by** an independent review of the operator's tools.

**Cause.** It polled only its own run's verdicts.

**Fix.** It also stops for the named chips in the run's status, and leaves their hosts out.

**Test.** `TestASupervisorLeavesOutAChipThatAnotherRunNamesMeanwhile` in cmd/replayaudit/supervise_sight_test.go.

**Cost.** Without a spare, such a job now waits for a person.
