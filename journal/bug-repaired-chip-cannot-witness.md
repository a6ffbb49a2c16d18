# Open: a repaired chip cannot be a witness

**How it shows.** In a job of three hosts, nobody is named again in that run once one chip was named and repaired. The job still stops.

**Cause.** `Judge.disqualified` ignores repairs, while admission and the workers honour them.

**What was tried.** Nothing yet. A witness should be barred only if it was named for an earlier step, and not repaired since. The simulation asserts the old rule.

**Test.** `internal/judge/witness_test.go::TestARepairedChipIsAWitnessAgain` is an expected failure.
