# A repaired chip could not be a witness

**How it showed.** In a job of three hosts, nobody is named again in that run once one chip was named and repaired. The job still stops.

**Cause.** `Judge.disqualified` ignores repairs, while admission and the workers honour them.

**Fix.** A witness is barred only if it was named for an earlier step, or in another run, and not repaired since.

**Test.** `internal/judge/witness_test.go::TestARepairedChipIsAWitnessAgain`.

**Cost.** None.
