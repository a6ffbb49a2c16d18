# Independent reviews for 0.4.0.dev6

Five models that had written none of the code tried the real programs. Three took c9037d90, and two the fixes that followed.

| part | finds | mended | partly | tried and failed | not tried | what held |
|---|---|---|---|---|---|---|
| The core | 13 | 7 | 2 | 0 | 4 | 117,805 recorded answers under 795 faults |
| The PyTorch library, only its exports and late loads | 3 | 1 | 0 | 0 | 2 | Three ways to load |
| Upgrades, and the operator's tools | 5 | 4 | 0 | 0 | 1 | A loaded cluster of 25607662 under TLS, its backup and spools, and four kinds of its runs |
| The fixes of Lightning's restarts | 3 | 0 | 1 | 0 | 2 | Seven set-ups, on one process |
| The fixes of `verify` | 5 | 2 | 0 | 0 | 3 | Three injected faults were withdrawn |

Four finds of the last two rows were regressions. One is mended, two were undone, and [one is open](bug-verify-passes-over-a-copy-that-a-restart-needs.md).
Most of the core's finds need a halt, a run that has moved or begun from another, or both.

Nobody has attacked this release's fixes of the service, of retention, of noted halts, of ZeRO 3's late loads or of old releases' restarts.

## Leads

- Python's and PyTorch's cached normal numbers.
- `safetensors.safe_open` and `load_from_checkpoint(...).state_dict()` probably lose their origin.
- Restarted TorchTitan and Megatron runs of 25607662 were not tried.
- Notes in `former-runs/` have no checksum.
- A new dispute after a restore may hide a halt that the restore lost.
- In one trial a halt never came. The flip may have changed only a fingerprint, but that is not confirmed.

## A full run that failed

CI took 42 minutes on fbac7fad, against 24 for the last release on another machine, with a few other tests beside it. Five tests failed.

- Two TorchTitan jobs, and `test_a_wrong_fingerprint_that_repeats_names_its_chip[2-3-tp-repair]`, ran out of time. An etcd write in a test of the ledger did too. [The jobs were starved](bug-starved-jobs-are-called-hung.md), and [that test took a slow write for fatal](bug-a-ledger-test-panics-at-a-slow-append.md).
- In `test_a_proof_of_an_earlier_checkpoint_does_not_give_back_a_refuted_one`, a new check of a8cb3d15 failed: it compares a plain `resume` with one that accepts lesser grades. The check was wrong: `best` gave the proved copy of step 2, and `screened` the checkpoint of step 2 itself.

The check now takes a checkpoint and its proved copy as the same answer. The next run failed only in [the campaign](bug-the-campaign-deletes-a-folder-that-an-agent-writes-in.md).
