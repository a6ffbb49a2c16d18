# Independent reviews for 0.4.0.dev5

Seven models that had written none of the code tried the real programs. Three took d984b150, and four the fixes that followed.

| part | finds | what held |
|---|---|---|
| The core | 6 | 44,854 recorded answers under 409 faults |
| PyTorch and the frameworks | 9 | TorchTitan through 7 kills; `Trainer` with FSDP2 under TLS, with full spools |
| The operator's tools | 8 | A supervised, verified `Trainer` through 20 faults of nodes; an upgrade beside live jobs |
| The fixes of the service and of links | 2 | Dissents in copies, overrides after changes of keys, and six bad paths |
| The fixes of restarts and `verify` | 11 | Six proofs without a step log |
| Upgrades, and later fixes of the service | 4 | See below; 25,939 writes across the raft log's rollover |
| Later fixes of restarts and `verify` | 3 | None of five injected faults was excused |

Most finds of the last four rows were regressions, above all in Lightning's position in its data. Each rule for guessing whether a script resumes its own data had a case against it, and three such cases are known issues. The fixes for the last row, and two for the row before, have had no review.

**Upgrades** from 25607662 and from d984b150 held, mostly at ef4aa2c3: three loaded nodes under TLS, their backups, six pairings of spools, and proofs of `Trainer`'s and a plain loop's folders. A Lightning run of d984b150 was proved after one dissent. The try with one of 25607662 was void.

**On d984b150** we also ran these:

| check | result |
|---|---|
| `make check-promises SEED=7301` | No broken promise in 72 jobs and 28,196 answers |
| `make ledger-faults SEED=7302` | Passed |
| `make test-oldest` | [Three failures of one cause](bugs/an-old-kernel-spills-infinity.md) |
| Without root: `make demo`, the Go tests but the judge's, ledger's and drills', and 183 Python tests about permissions and mounts | Passed, with two skipped |

**Changed since the review of the tests.** The pauses of tests/torch/test_pauses.py are ended by a process that starts before the job trains, since one that the marked function starts now ends reruns. They are as long, and in the same places. Nobody else has checked that.

## Open, without a test

These are known by reading.

- A finding that comes 4,096 checkpoints late may leave nothing to offer. Other caps, such as 16,384 launches, can widen a doubt. [Since shown](bugs/limits-of-the-service-that-stay.md).
- A new run at an origin's old path hides that the origin's folder is gone. [Since mended](bugs/a-new-run-hides-that-an-origins-folder-is-gone.md).
- A leader that wakes from a pause sends old pins once. [Since mended](bugs/a-woken-leader-sends-old-pins.md).
- A score with few values may repeat by chance in two tries, and withdraw a healthy run.
- A hook that fails for good, as for a deleted node, keeps one of the hour's places. Four such could starve the rest. [Since mended](bugs/failing-hosts-take-all-of-a-hooks-places.md).

## Not explained

- The control of one script about short host names hung once under load, and then passed ten times.
- Since explained: the accused seemed not to notice witnesses that leave by `SystemExit`. The test's harness caught it, and kept their processes alive. Once they exit, it notices without gloo's timeout.
