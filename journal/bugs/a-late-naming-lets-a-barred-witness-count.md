# Who was named depended on when a witness's own naming arrived (narrowed, and still open)

**How it showed.** A job convicts one chip, and goes on with it. Later another chip's update is outvoted by the first and one more host. The second chip was named only if its case reached the judge
before the first's. The rule of three links had the same fault, in both directions: it dropped the links of whichever chips were named by then, even for a later step.

**Cause.** The judge took the barred witnesses from its ledger alone.

**Fix.** A case file now carries what the workers knew. The claim of a named or convicted chip is marked `barred`, and counts against nobody unless the ledger has this run's verdict and its repair.
The links of such chips are left out. The judge drops a chip's links only if it was named for an earlier step.

**What is still open.** The workers may not know: the evidence is another run's and has not arrived, or a crash left the earlier case open. No rule can mend that. The later case alone must name
its chip, since the earlier may not exist. A verdict is never taken back. And with the earlier case first, the witness must not count. One of these three would have to go.
Either way, a second host agrees with that witness bit for bit.

**A failed attempt.** The judge ignored its ledger, and heeded only the workers' mark. The order then made no difference. But in 1,047 of 5,000 simulated schedules a promise broke, where none does today: in those that we read, a chip that the ledger had named
counted as a witness. An earlier run of this attempt counted 997 verdicts against healthy chips, against today's 448. Both figures are of hostile schedules, in which several chips err alike. It was undone.
To hold each verdict until no earlier case can come would be to hold it for ever, since another run's evidence can be any time late. To ask for a third witness would name nobody on three hosts.

**Test.** `TestAWitnessThatTheWorkersHadConvictedCountsInNeitherOrder` and its neighbours in `internal/judge/witness_test.go`, and
`tests/exact/test_links.py::test_a_case_needs_no_earlier_one_to_show_which_chips_were_convicted`. `TestKnownBugOrderMattersIfTheWorkersDidNotKnowOfTheNaming` shows what is open.

**Cost.** `Claim` has a new field, which an older service ignores.
