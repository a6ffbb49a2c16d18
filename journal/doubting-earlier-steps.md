# What a naming says of earlier checkpoints

**The problem.** An independent review of 9d861bf had a sample name a chip, and was then recommended a checkpoint that the chip had already spoilt.
A case tainted its own step and later ones. That is right for an alarm, since every step is checked. But a sample that finds an error shows that the checks
miss this chip's errors, so it may have been wrong in every step since it last passed one. The rescue checkpoint is the worst of them, and was the first choice.

**The rule.** Steps are in doubt, and a checkpoint is in doubt if an unproved one of them led to it. A naming puts all of the chip's steps in doubt, which is only shown.
A failed sample withdraws those since the chip last passed, even if nobody is named. These options were weighed on paper, and only the chosen ones were built.

| question | options | chosen, and why |
|---|---|---|
| How to withdraw | A dispute or a taint, which exist; or a new state | A new state. A taint is final, and would also refuse the `clean` copy that `verify` writes. Most withdrawn checkpoints are sound, and a proof should give them back, with their descendants |
| Who knows when a chip joined and last passed | The service, from rosters and a report of each sample; or the job | The job, from its folder. A roster of 131,072 chips does not belong in the ledger. Without this a spare that fails its first sample would withdraw work that it never touched |
| When the judge acts | When the case closes; or on the first copy of its file | The first copy, and before the verdict. So a scheduler that sees the verdict is never offered what it withdraws, and a flood of cases that are not recorded hides no doubt |
| Who keeps the earlier checkpoint | Each kind of retention; or the service's pins | The pins. The library and four frameworks honour them already. It costs one more checkpoint on disk |
| A witness that errs in a sample | Its own work passed, so nothing; or the same as any other | The same. The checks missed an error of that chip, which also trains |

**What was not obvious.**

- Retention keeps all that is newer than the last offered checkpoint. A job that goes on with `repair` is offered nothing new, and would have filled its disk.
  So a withdrawn certificate moves that mark too.
- Each repair is an attempt, and a lineage lists only 64. A withdrawal would have ended by itself after 64 repairs, so a checkpoint also inherits the doubt of the one before it.
- Our first test flipped a bit of a weight's gradient, and the sum's checksum caught that in the same step, with no sample. A flipped activation gets through.

**What it costs.** After a failed sample the job loses up to one period of samples and one of checkpoints, where it used to lose nothing. Rank 0 writes one small file
for each passed sample, and none in an exact job with the self-check.

**What is left.** A chip that returns after weeks and fails its first sample withdraws everything since it left, and retention has kept nothing that old but
step 0 and proved checkpoints. A job that resumes in the moment before the case file reaches the service trains on a withdrawn state: `status` says so and
`supervise` restarts it, but it does not stop by itself.

The tests are `test_named_chips.py` under `tests/exact` and `tests/torch`, and `doubts_test.go`.

## The marks, in 0.4.0

| after | its checkpoints are | and |
|---|---|---|
| any naming, or an unresolved case in training whose suspects are all on one host | **doubtful**, back to the attempt in which the chip joined, and in every later one that a suspect's host takes part in before its repair | not offered |
| a sample that finds what the checks missed, even if the chip is only a suspect | **withdrawn**, back to the chip's last passed sample | not offered. That includes the rescue checkpoint, and all that a `repair` goes on to write |
| in an exact job, a sample that differs, while its case is open | **withdrawn**, back to the older of the two chips' last passed samples | not offered, even if the job dies before the replays and its agents are away |
| a verifier gets another result (a *dissent*) | **withdrawn**, from that step on | not offered. The chip that differs is a suspect, but no case is opened. A supervised job trains on, until two verifiers agree and a `clean` checkpoint comes before that step. If they agree against one host, the earlier checkpoints are doubtful. If what a checkpoint holds differs, only a proof of that very checkpoint gives it back |

A naming, or a lone suspect that fails `check`, counts in every run that had the chip before its repair, under any host's name. For that, reports of unproved steps list the chips of their start, and the ledger has their lists ahead of the certificate. It stores a start as its difference from an earlier one, so in a job of over 8,192 chips the other hosts' parts wait until all are in, or none has come for two seconds.
The unproved steps of a start that was never reported count as the work of every chip that another run accuses.
Each start that descends from another run's checkpoint also lists that. While it is in doubt or disputed there, or noted as in doubt in that run's folder, so is what descends from it.
A service that does not know that run goes by the notes in its folder, where a run's own service also keeps its disputes and halts. What it cannot follow it doubts, even if that is `clean`.
