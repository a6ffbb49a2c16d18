# Another run's finding misses some starts

**How it shows.** A chip is named or suspected in one run, and another run's `screened` checkpoints of it stay in no doubt. None is recommended without a proof.

**Found by** an independent review of the limits.

| case | outcome |
|---|---|
| This service never heard of the start | No fix: nothing tells it from a start on other chips |
| With TLS, the chip had another host's name | No fix: `TestOutsidersCannotPutARunInDoubtByNamingItsChips` has a stranger send the same evidence for a healthy chip |
| A start and a repair are ordered by two clocks | Not tried. A launch could list the repairs that it has heard of, as [a lineage does lifts](bug-clocks-place-the-steps-of-a-halt.md) |
| The chip is only a lone suspect | Not tried. A script can cause a suspicion, so it would let one user's job stop the restarts of all that had shared the host |

**Test.** `TestKnownBugASuspectPutsNoOtherRunsStepsInDoubt`.
