# `supervise` exited with 0 though the run was halted, or its last save was tainted

**How it showed.** A job ended in a run that got no more certificates, or its last checkpoint was tainted, as a file did not match or one host alone had trained it. Either way `supervise` called it a success.

**Found by** an independent tester.

**Cause.** It looked for a bad step, a named host and a doubt. A halt from an earlier job and a spoilt save are none of those.

**Fix.** Both make it exit with 1 and say why. A spoilt save does not if the same step has a usable one.

**Test.** `TestAJobOfAHaltedRunIsNoSuccess` and `TestAJobWhoseLastSaveIsTaintedIsNoSuccess` in `cmd/replayaudit`.

**Cost.** One more call when a job ends. An exact job on one host earns no certificate, and so never ends with 0.
