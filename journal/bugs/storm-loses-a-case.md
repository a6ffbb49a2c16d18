# Who was named depended on the order in which evidence arrived

**How it showed.** A faulty chip is not named if its case reaches the judge after one that names its witnesses, even for a later step.

**Cause.** `Judge.disqualified` asks whether a witness is named by now, and not for earlier work.

**Fix.** A witness is barred only if it was named for an earlier step, or in another run, and not repaired since.

**Test.** `internal/judge/witness_test.go::TestAWitnessThatFailsLaterStillCountsInACaseThatComesLate`.

**Cost.** A chip that is found faulty in the same step or later may be one of a verdict's witnesses. A second host must still agree with it bit for bit.
