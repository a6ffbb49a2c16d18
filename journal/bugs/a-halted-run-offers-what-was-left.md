# After a halt, `resume` gave the checkpoint that the operator had left

**How it showed.** A chip's errors passed the exact check from step 23, and a sample halted the run at step 85. The operator went back to step 20 and lifted the halt, as the runbook says. The job was killed before its next checkpoint, and `resume` gave the corrupt step 80 as `clean`.

**Found by** an independent tester of the operator's tools.

**Cause.** The checkpoints of the restart were tainted by the halt, so step 80 was still the newest one on offer.

**Fix.** Once a later attempt has a checkpoint of any grade, one from before the halt is offered only if the newest descends from it. Retention follows the same rule.

Until then, and as long as the halt stands, every checkpoint from before it is doubtful, also a `clean` one. Step 0 is not given in their place.

A second tester found two gaps in the first fix. Another halt made it forget the first, so each halt's attempt is now kept. And it left out a checkpoint whose state a rerun had confirmed, which is now offered.

**Test.** `TestWhatAnOperatorWentBackPastAtAHaltIsNotOfferedAgain` and the three after it in `cmd/replayaudit/halts_test.go`. Three older fault tests resume at such a moment. They now pass `--accept-doubtful` there, and change in nothing else: `TestAnOperatorLiftsAHaltOnTheRecord`, `TestAJobOfAHaltedRunIsNoSuccess` and `test_only_an_operator_lifts_a_halt_and_it_stays_lifted`.

**Cost.** A halted run no longer restarts by itself. It needs a path, or `--accept-doubtful`. A run that begins from such a checkpoint in another folder after the halt is refused.

**Still open.** A run that had begun from one before the halt is not marked, and `resume` gives its checkpoints as `clean`. `TestKnownBugAHaltDoesNotReachARunThatBeganBeforeIt` shows it. We tried both marks that `markOn` can give, and undid each:

- *Doubted* reached a `screened` descendant, but not a `clean` one, since a doubt is only about unproved steps. The descendants of an exact run are `clean`, so the bug stayed.
- *Disputed* reached both, but left that run nothing to resume from, even with `--accept-doubtful`. That is harsher than the halt is on the halted run itself, whose checkpoints may well be sound.

A fix needs a third kind of mark, which puts `clean` checkpoints in doubt, and a way for the descendant's operator to end it. We have not built that.

**Closed** by [a later rule](../an-origin-that-cannot-be-followed.md): there is such a mark, and `lift-halt` takes the checkpoint that the operator trusts.
