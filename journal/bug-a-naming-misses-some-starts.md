# Another run's finding misses some starts

**How it shows.** A chip is named or suspected in one run, and another run's `screened` checkpoints of it stay in no doubt. None is recommended without a proof.

**Found by** an independent review of the limits.

| case | outcome |
|---|---|
| This service never heard of the start | No fix: nothing tells it from a start on other chips |
| With TLS, the chip had another host's name | No fix: `TestOutsidersCannotPutARunInDoubtByNamingItsChips` has a stranger send the same evidence for a healthy chip |
| A start and a repair are ordered by two clocks | [Mended](bug-a-fast-clock-puts-a-start-after-a-repair.md) for a clock that stays ahead |
| The chip is only a lone suspect | [Mended](bug-a-suspect-casts-no-doubt-on-other-runs.md) |

**Test.** `TestASuspectPutsItsStepsInOtherRunsInDoubt`. `TestKnownBugANamingUnderTLSMissesTheChipsStepsUnderAnotherHostName` shows the second case.

**Cost.** The entries of the two fixes have theirs. In the other two cases, `resume --accept screened` can give a checkpoint that the chip worked on.
