# Independent reviews for 0.4.0.dev6

Five models that had written none of the code tried the real programs. Three took c9037d90, and two the fixes that followed.

| part | finds | mended | partly | tried and failed | not tried | what held |
|---|---|---|---|---|---|---|
| The core | 13 | 7 | 2 | 0 | 4 | 117,805 recorded answers under 795 faults |
| The PyTorch library, only its exports and late loads | 3 | 1 | 0 | 0 | 2 | Three ways to load |
| Upgrades, and the operator's tools | 5 | 4 | 0 | 0 | 1 | A loaded cluster of 25607662 under TLS, its backup and spools, and four kinds of its runs |
| The fixes of Lightning's restarts | 3 | 0 | 1 | 0 | 2 | Seven set-ups, on one process |
| The fixes of `verify` | 5 | 2 | 0 | 0 | 3 | Three injected faults were withdrawn |

Four finds of the last two rows were regressions. One is mended, two were undone, and [one is open](bugs/verify-passes-over-a-copy-that-a-restart-needs.md).
Most of the core's finds need a halt, a run that has moved or begun from another, or both.

The table shows them as of 83128d98. Of those 29, five are still open.

## Eight more reviews

Three took 83128d98, and five the fixes that followed. A find counts as mended if its script passes at dc98f894.

| part | finds | mended | tried and failed | not tried | what held |
|---|---|---|---|---|---|
| The core | 11 | 11, one but for `status` by a former name | 0 | 0 | 121,692 recorded answers under 468 faults |
| The PyTorch library | 6 | 4 | 0 | 2 | 24 restarts |
| Upgrades, and the operator's tools | 5 | 5 | 0 | 0 | Loaded clusters, backups and spools of 25607662 and c9037d90, and about 20 runs across releases |
| The fixes of late loads and restarts | 6 | 5 | 0 | 1 | Nine Lightning restarts, and four proofs after a kill |
| The fixes of halts | 6 | 6 | 0 | 0 | 12,464 answers under 41 faults |
| The fixes of pins and moves | 5 | 4 | 0 | 1 | Four sequences of jobs and proofs |
| The fixes of a run's own files | 3 | 1 | 1 | 1 | Two proofs after a kill |
| The fixes of those | 3 | 1 | 1 | 1 | Seven healthy jobs |

Each review of fixes found regressions, and the last still found a new bug. These are worse than in 0.4.0.dev5. Each is the price of mending a wrong `clean` or a lost checkpoint:

- If ranks draw unequally, a verifier dies in a script that reads its save, and passes over an older release's copy.
- [A run's own file from steps that it gave up](bugs/a-file-from-given-up-steps-blocks-a-proof.md) blocks its proof.
- A halted copy of a deleted run keeps that run's later heirs in doubt.
- Heirs' pins last longer. A framework job's never ends, as before. That is in the manual, and has no test.

A ninth review checked the changed tests, some with deliberate faults, and accepted them. Two later changes had weakened tests, and are restored. Nobody has attacked afe4815f.

## The last checks

They ran on 981278a3, whose one change was then undone.

- `make check-promises SEED=270109`: 50 jobs, 24,636 answers, 61 node faults, and no broken promise.
- Of the 152 scripts for the bugs of 25607662, 151 passed, and so did 151 controls. The other two were void, as a sample fell on their last step. Each passed when run again, as it asks.
- [100 generated jobs](generated-jobs.md) were all proved.
- No GPU could be had, so the CUDA code has still never run.

## Leads

- Weights from `safe_open`'s `get_slice`, or loaded into a module in `extra`, probably lose their origin.
- A loop that resumes from another run's `screened` checkpoint cannot be verified, and is told that a step log is missing.
- After a lost halt, `status` still recommends what `resume` refuses. [Mended](silence-is-not-a-pass.md).
- `doctor` calls a local disk shared if `REPLAYAUDIT_HOST` changes.
- One of two one-step proofs of an old `replicate` loop failed, for no known cause.
- Notes in `former-runs/` have no checksum. [Mended](a-move-is-recorded-first.md).
- A new dispute after a restore may hide a halt that the restore lost. [Mended](silence-is-not-a-pass.md).
- In one trial a halt never came. The flip may have changed only a fingerprint, but that is not confirmed.

## A full run that failed

CI took 42 minutes on fbac7fad, against 24 for the last release on another machine, with a few other tests beside it. Five tests failed.

- Two TorchTitan jobs, and `test_a_wrong_fingerprint_that_repeats_names_its_chip[2-3-tp-repair]`, ran out of time. An etcd write in a test of the ledger did too. [The jobs were starved](bugs/starved-jobs-are-called-hung.md), and [that test took a slow write for fatal](bugs/a-ledger-test-panics-at-a-slow-append.md).
- In `test_a_proof_of_an_earlier_checkpoint_does_not_give_back_a_refuted_one`, a new check of a8cb3d15 failed: it compares a plain `resume` with one that accepts lesser grades. The check was wrong: `best` gave the proved copy of step 2, and `screened` the checkpoint of step 2 itself.

The check now takes a checkpoint and its proved copy as the same answer. The next run failed only in [the campaign](bugs/the-campaign-deletes-a-folder-that-an-agent-writes-in.md).
