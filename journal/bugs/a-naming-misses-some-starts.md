# Another run's finding misses some starts

**How it shows.** A chip is named or suspected in one run, and another run's `screened` checkpoints of it stay in no doubt. None is recommended without a proof.

**Found by** an independent review of the limits.

| case | outcome |
|---|---|
| This service never heard of the start | [Mended](../blame-and-doubt.md). Nothing tells it from a start on other chips, so it counts as every accused chip's |
| With TLS, the chip had another host's name | [Mended](../blame-and-doubt.md), though a stranger can send the same evidence for a healthy chip |
| A start and a repair are ordered by two clocks | [Mended](a-fast-clock-puts-a-start-after-a-repair.md) for a clock that stays ahead |
| The chip is only a lone suspect | [Mended](a-suspect-casts-no-doubt-on-other-runs.md) |

**Test.** `TestASuspectPutsItsStepsInOtherRunsInDoubt`, `TestANamingUnderTLSReachesTheChipsStepsUnderAnotherHostName` and `TestStepsOfAStartThatWasNeverReportedAreInDoubtOnceAnyChipIsAccused`.

**Cost.** The entries of the fixes have theirs.
