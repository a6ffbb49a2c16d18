# Two tools took a healthy state for a fault

**Found by** an independent review of the operator's tools.

**How it showed.** No rehearsal could run while a real chip was named. And until a run's first save, `verify --follow` started whole jobs that failed, with pauses that grew to ten minutes.

**Cause.** The rehearsal took the "cannot tell" of `check` for an accusation, and tried to repair hosts that nobody knew. The follower tried to prove step 0.

**Fix.** The rehearsal repairs only what `machines` lists. The follower waits at step 0.

**Test.** `TestAFollowerStartsNoVerifierForTheStart`, `test_it_takes_back_only_its_own_accused_hosts`.

**Cost.** None.
