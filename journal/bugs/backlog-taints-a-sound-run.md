# One agent's backlog tainted a sound run

**How it showed.** Thousands of harmless cases waited, and one host's agent came back before the others. The run was tainted.

**Found by** an independent review of the service.

**Cause.** Each case waits for a second copy. Above 32,768 held claims, the oldest were recorded as unresolved.

**Fix.** Cases that look harmless are dropped instead, and their agents send them again. An alarm that its own host has not answered is still never forgotten.

**Test.** `TestOneHostsBacklogOfHarmlessCasesTaintsNothing`, beside `TestAlarmsThatDoNotFitAreNotPassed`.

**Cost.** Such records are sent more than once.

**The same at a lower bound.** The index keeps 1,024 cases, and spoils the step of an open one that it must evict. A pending certificate had every open case in its ancestry recorded. Above 512 open cases the rest now wait with their agents, as does a late alarm that would hold nothing more back. `TestThousandsOfOpenCasesThatEndHarmlessTaintNothing` shows it. Late alarms in over 1,024 different attempts, or over 32,768 unanswered ones, still taint.

`TestALongRunGetsTheTrueAnswersInAnyOrderOfArrival` delivers runs of up to 3,000 attempts and cases in several orders, with failovers, and compares the answers with the truth.

**Mended later.** [The two bounds that were left](too-many-open-alarms-taint-a-sound-run.md).
