# `test-host` passed a host that got updates wrong

**How it showed.** A host got every 25th `addcdiv_` wrong as it replayed an FSDP2 run, and passed.

**Found by** an independent review of recovery.

**Cause.** A replayed update that differed was reported like a gap in the log, and gaps are ignored if any other step matches.

**Fix.** A replayer marks a result as `unmatched` if an update or a call between steps gave other bits. One such result rules out a pass, as does a gradient that differs for a reason that the log lacks. The test then has no outcome, since the logged chip or the script may be the cause.

**Test.** `TestAHostThatMatchesOnlySomeUpdatesDoesNotPassItsTest`.

**Cost.** No host can pass on a run whose script now and then changes its weights out of the audit's sight.
