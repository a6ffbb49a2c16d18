# An agent that a verifier had started reported sound checkpoints as lost

**How it showed.** A verifier's script deleted two checkpoints in its private view. A service that cannot see the files then listed both as missing, and so no longer pinned them.

**Cause.** The agent was started in that view, and outlived the job there. The service asked it to check the files.

**Fix.** An agent in a view gives no name, and the service asks only agents with names.

**Test.** `cmd/replayaudit/view_test.go::TestAnAgentThatAVerifierStartsIsNotAskedAboutFiles`

**Cost.** Such agents share one count of the records that they set aside.
