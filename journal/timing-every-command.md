# Timing every command

**Problem.** A command that is quick in the demo might take minutes on a run of 40 days.

**What failed.** `scenarios/forty-days.toml` was void after 4 s on eight shared cores, at a machine's load of about 110: its generator fell behind. A variant with 64 hosts at under half the pace was void after 40 s.
So the ledger was written without a clock, by `largeJob` of `cmd/replayaudit/long_history_test.go`: 4,096 chips, 576,000 steps, 40 restarts and 2,880 checkpoints, four of them with 4,096 empty files.
Its 40 namings are in other runs, and the last casts doubt on this one. That makes 5,783 records. The small ledger has 4 checkpoints and 24 records.

Seconds, the worst of three, against three nodes on those busy cores:

| command | small | 40 days |
|---|---|---|
| `status` | 0.26 | 0.46 |
| `checkpoints`, 100 or all | 0.16 | 0.37 |
| `verdicts` | 0.12 | 0.13 |
| `resume`, with and without accepting less | 0.15 | 0.25 |
| `machines`, `check` | 0.13 | 0.10 |
| `export`, with no saved call | 0.08 | 0.13 |
| `doctor`, `ledger members` | 0.15 | 0.10 |
| `ledger backup` | 0.17 | 0.40 |
| `ledger verify` | 0.08 | 0.30 |
| `ledger restore` | 0.17 | 0.34 |
| `repair`, once | 0.17 | 0.11 |
| `credentials`, `token`, the list of `revoke` | 0.28 | 0.08 |
| `end`, `lift-halt`, `standing`: only their refusals | 0.16 | 0.10 |
| `serve`, from a restart to a fresh answer | 0.72 | 1.22 |

On the README's rehearsal, one run each unless two are given:

| command | seconds |
|---|---|
| `status`, `checkpoints`, `verdicts`, `resume` and `dashboard`, which start the folder's own service | 0.6 to 1.9 |
| `export`; `reproduce` | 8.4; 8.0 |
| `look-back`, 4 steps | 17 and 37 |
| `test-host --for 1s` | 19 |
| `verify`, 4 steps | 43 |
| `drill`, the demo | 45 |
| `estimate`, which needs no run | 117 |

**Result.** No query grew enough to mend. The worst command is `estimate`, which is silent while it simulates a 70B model at every level. It was left as it is; `--levels` and `--layers` give it less to do.

The slower look back succeeded but printed a traceback of `torchrun`, as its replayers took over 5 s to exit and were stopped. A longer wait would delay a recovery whenever one hangs, so that stays.

**Not timed:** `supervise`, `agent`, `ledger add`, `remove` and `override`, and any command that starts PyTorch on a long run.
