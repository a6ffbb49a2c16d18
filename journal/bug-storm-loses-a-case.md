# Open: who is named depends on the order in which evidence arrives

**How it shows.** A faulty chip is not named if its case reaches the judge after one that names its witnesses, even for a later step.

**Cause.** `Judge.disqualified` asks whether a witness is named by now, and not for earlier work.

**What was tried.** Nothing yet. It takes the same rule as [a repaired witness](bug-repaired-chip-cannot-witness.md).

**Test.** `internal/judge/witness_test.go::TestAWitnessThatFailsLaterStillCountsInACaseThatComesLate` is an expected failure.
