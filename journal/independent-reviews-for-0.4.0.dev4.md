# Independent reviews for 0.4.0.dev4

Eight models that had written none of the code tried the real programs. Three took 25607662, and five the fixes. Each find repeated, and passed without its trigger. A few were found twice.

| part | finds | regressions among them | what held |
|---|---|---|---|
| The core | 17 | | 104,766 recorded answers under faults; 35,797 injections |
| PyTorch and the frameworks | 13 | | 18 kills of TorchTitan and of `Trainer` with FSDP2; 14 faulty jobs with several ranks on a host |
| The operator's tools | 15 | | Four frameworks under `supervise --verify` with TLS, each with a crash and a fault |
| The service's fixes | 6 | 1 | 13,865 recorded answers; upgrades from 25607662 node by node, with and without TLS; its backup |
| PyTorch's fixes | 7 | 4 | 24 loops' folders of 25607662, and `Trainer`'s and Lightning's, restarted and were proved |
| The library's and `supervise`'s fixes | 8 | 5 | 31 jobs under 190 faults. Of 20 mixes of releases, 14 drained whole; the others began on full disks |
| PyTorch's later fixes | 3 | 1 | `verify` withdrew for 8 of 8 faults, across its retries |
| The service's later fixes | 6 | 3 | 158 edited backups; 110 calls of `resume` with one path unreadable |

Every wave found regressions. The fixes for the last two rows have had no review.

## Not explained

An exact job hung in 2 of about 70 runs of one check on a busy machine. In the one that we caught, rank 0 had gone, and the others were dialling it in the check's own code. That check does not hold its ports, so we suspect a taken one.

## Leads that nobody has tried

- A follower acknowledges for about a second after it loses its files. A lone node without them may be called well, and a database that alone is deleted, or overwritten in place, goes unnoticed.
- `revoke` of a node's key reported no answer in three tries of four.
- The prolog passes a host if `check` exits with 2. `identity.Look` takes an unreadable `training` for none.
- After the upgrade, repeated deliveries may use up a hook's four hosts an hour.
- An agent that the library started keeps a revoked key. A leftover `agent.credential` may block a service without TLS. The reserve for links to second spools lasts two runs on a full disk.
- An heir that cannot write in its origin's folder gets no pin. A purge still takes step logs.
- A job's change of service skips the former one if the new one lists any checkpoint of that attempt.
- Weights that a script exports by a bare `torch.save` are taken as given.
- Without `audit.finish()`, a loop that ends by `zip` can save its model before a wrong update's error is raised. Raising it was tested only on Python 3.11.
- Lightning's handler of SIGTERM broadcasts, and may hang. A retry may undo a rollback if its first new save is tainted.
