# `verify --follow` proves nothing beside `save_last=True`

**How it showed.** An independent review of the operator's tools followed a Lightning job that saved more often than a verifier takes to start. Four of four proofs were refused.

**Cause.** The command names its target by a path, `last.ckpt`, which has been written over by the time that the verifier copies it.

**Still open.** No fix was tried. The command would have to copy its target before it starts the job, or prefer a save of the same step that keeps its name.

**Test.** `TestKnownBugAVerifierGetsTheSaveThatReplacedItsTarget` in `cmd/replayaudit/verify_known_bugs_test.go`. It fails once the target is kept.
