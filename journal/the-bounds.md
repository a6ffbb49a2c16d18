# The bounds, and what happens past each

A cap may cost detail, but should change no answer. We listed the constants that begin with `max` or `MAX_` in the judge, server, agent, notes and library. The first table has those whose overflow could change a suspect, a grade or a resume point. A test that is named goes past its bound. "None" means that we only read the code.

| bound | past it | test |
|---|---|---|
| 64 ancestors in a lineage | The judge joins the lists | `TestLineagesThatAreCutShortGiveTheAnswersOfWholeOnes` |
| 131,072 traced attempts; 16,384 in a folder's note | The rest is a gap, across which findings hold checkpoints back | `TestATaintReachesThroughMoreAttemptsThanAreTraced` |
| 65,536 spoiled attempts | A checkpoint that lists a forgotten one is tainted | `TestNoTaintIsForgottenAmongTooMany` |
| 256 cases with claims between certificates | Only outcomes, verdicts, suspects, late alarms and [stops](bugs/caps-hide-a-halt-or-a-stop.md) are recorded | `TestAFloodOfClaimsHidesNoSecondFaultyChip`, `TestAFloodHidesNoLoneSuspect` |
| 1,024 cases in memory, 512 open; 32,768 held claims | Alarms are parked, and agents send the rest again | `overflow_test.go`, `floods_test.go` |
| 128 single claims, and 256 records, of a case | The case file brings them | `TestACaseFileNamesItsChipBehindTooManyClaims` |
| 64 drafts, 256 launches, 1,024 postponed records | They stay with their agents | `TestReportsThatDoNotFitCountOnceTheyComeAgain` |
| 16,384 unmatched reports, 4,096 relays, 256 moved suspects | The same | `TestCheckpointsAreCertifiedBehindTooManyUnmatchedReports`, `TestNoMovedSuspectIsMissedAmongTooMany` |
| 4,096 checkpoints | The oldest go, but not each grade's newest 64, or the last sound ones | `TestTheLastCleanCheckpointOutlivesAnyNumberOfTaintedOnes`, `TestTheLastSoundCheckpointOutlivesAnyNumberOfItsGradeThatAreHeldBack` |
| 1,024 doubts of a kind | Another of a checkpoint's reasons may be shown | `TestNoDissentIsForgottenAmongTooMany`, `TestNoNumberOfDoubtsWithdrawsTheStepsBetweenThem` |
| 1,024 origins of a run | Later attempts are in doubt | `TestNoOriginIsIgnoredAmongTooMany` |
| 16,384 launches | The oldest two are joined | `TestManyLaunchesTakeBoundedMemoryAndLoseNoDoubt` |
| 524,288 indexed chips | They went to a plain list. The limit is gone since [launches are differences](launches-as-differences.md) | `TestANamingReachesTheOldestOfHalfAMillionChips` |
| 100 listed cases | Lone suspects are listed all the same | `TestALoneSuspectStaysInStatusAndMetricsAfterManyCases` |
| 8 watched lost checkpoints | They take turns | `TestACheckpointThatIsPutBackIsFoundBehindManyLostOnes` |
| A folder's notes: 8,192 in all, or 2 MiB | It cannot be followed, so its heirs are in doubt | `TestAFolderTakesLittleMemoryWhateverAHostPutsInIt` |
| 256 origins of origins | The same | `TestAnHeirIsInDoubtIfItsOriginsAreTooManyToFollow` |
| 32 forwarded calls for a run | The agent tries again | `TestAFullForwardQueueHoldsUpOnlyItsOwnRun` |
| 32 MiB queued, 16 appends for a call, 1,024 new runs, 4,096 watchers | The same | `TestANodeThatIsFullRefusesOnlyUntilItHasRoom`, `TestRecordsThatNeedTooManyAppendsAreHeldUntilTheyComeAgain`, `TestRunsThatNeverSettleKeepNoNewRunWaiting` |
| 20,000 records in a spool | They go to the second spool, then wait in memory, and are counted | `tests/library/test_storage.py` |
| 4,096 named chips in the feedback; 1,024 in a lineage | A job may use an older one. The judge still bars it, and doubts its steps | `TestAChipStaysNamedBehindMoreThanTheFeedbackLists`; none for the lineage |
| 1,024 dissents with suspects | The oldest that makes no lone suspect loses them. Its steps stay withdrawn | `TestTwoVerifiersLoneSuspectOutlastsAnyNumberOfDissents`, `TestNoRefutedCheckpointIsForgottenAmongTooMany` |
| 131,072 chips' first attempts; 65,536 proved attempts; 8,192 copies; 8 lifts; 8 former proofs | To forget one widens a doubt | `TestANamedChipsStepsAreInDoubtAmongTooManyChips`, `TestAProofAnswersADissentAmongTooManyProofs`, `TestAJobThatHasHeardOfManyLiftsNeedsOnlyTheLast`; none for former proofs |
| 32 origins of one start | The job is refused | None |
| 1,024 open claims, and 4 steps, reopened at a start | The rest stay open until the next | `test_open_claims_that_do_not_fit_wait_for_the_next_start`; none for the steps |

**With no caps.** `TestALongRunGetsTheSameAnswersAsWithNoCaps` builds the judge again with each of its caps at 2^24, but for the length of a lineage. Both builds get an exact run and a screened one, each of 3,000 attempts and cases. The second has 4,506 checkpoints, 1,500 dissents, 1,500 failed samples, and hosts that come and go. Their suspects, grades and resume points are the same. To make the caps variables would have put a switch for tests into the product.

**What is left.** The rows that join or widen can hold back sound steps. And a finding that comes 4,096 checkpoints late may leave nothing to offer, where retention has usually deleted the older ones too.

The others bound no history:

| kind | bounds |
|---|---|
| One record or request, which is refused if larger | its bytes, names and notes; 512 claims and doubts; 64 named chips; 16 unseen kinds; 256 records |
| One case | 8 witnesses and 32 claims in a verdict; 64 suspects, 480 dissenters, 64 links with cases, 3 rounds |
| What is listed | 1,000 in a page; 100 lifts, events of a machine and accusations; 64 suspects; 16 lost checkpoints; 8 misses |
| Caches, connections, pauses and logs | in the server, the agent and the side channel; 1,000 records set aside |
| One step or checkpoint | the PyTorch audit's objects, bytes, reruns and retries; 64 shards; 1 GiB hashed by the service |
