# An independent review of drawn steps, teams and the rewritten standings

| reproduced | mend |
|---|---|
| Idle spares confirmed an error in step 44. If the search for an earlier one was cut off, or met a gap in the log, step 40 was offered in no doubt, though step 25 was wrong | The judge doubts a chip's steps before any error that replays found, so any look back takes them up |
| In a split replica h1 erred, and its partner h0 was drawn. The ledger said that h0 had erred. The supervisor replaced h0, and trained on with h1 | The record speaks of the replica, and all of its hosts come last |
| `test-host` passed with "0 of the 1 calls that convicted it", and when one of two chips never reported | It has no outcome then |
| A script that sets `fp32_precision` crashed the convicted rank as it saved its call | Each backend's setting is saved |
| Another run's convicted call left its precision set for the steps of a host test | The settings are restored |
| A new supervisor trains on a host that replays went against | Open. It needs a suspicion in the ledger that a repair can end |

A Llama under FSDP2 and tensor parallelism ran under `supervise` with four idle spares, and unseen errors in steps 6 and 14. It went back to step 4 and ended on the fault-free weights, once before the replica's mend and once after. A team then passed `test-host`.

The old and new standings, resume points and pins were read side by side, with the caches of a launch's parts and of a checkpoint's files. No check was found lost.
Two rules had lost their only tests, and have new ones in the judge: an excuse is for one chip and ends with its next verdict, and a launch whose chips did not fit is unknown.

## Leads, not reproduced

- `test-host` skips a convicted call whose file it cannot see, and `repair` misses a failed test in a folder that it cannot see. Neither says so.
- `test-host` fails a healthy host whose script or set-up differs from the job's. A chip that hangs after its first results can still pass.
- A difference that only one spare has seen is forgotten if the supervisor is killed.
- A replica of more hosts than `--removals-per-hour` stops the supervisor once replays go against it.

Not run: context parallelism, and the pruning of logs on hosts' own disks across restarts.
