# An independent review of the PyTorch rules

A model that wrote none of them read the changes since bf99e795, and ran small jobs against them for half an hour, on CPUs of one busy machine.
Each find that may be a regression was also run on a build of bf99e795.

## Finds

| job | bf99e795 | the new rules | now |
|---|---|---|---|
| Rank 0 logs and resets a running loss under `if not audit.replaying`, or when a clock says so | Nobody blamed | Its host was the lone suspect, and nothing was on offer | [Mended](comparing-what-a-run-leaves.md), but for a clock's branch that only rebinds a variable |
| A script peeks at its first batch before the loop, and its position is in `extra` | A restart has the same bits | The position was rewound: a batch came twice, and the run was proved | Mended, unless the draw moves the model's statistics |
| A chip always miscounts, into a returned object, a dict with other keys than names, or a class's attribute | Not run | Unseen with every step sampled, and offered | Mended, but for the class's attribute |
| A chip always gets an `AveragedModel` wrong, under DDP | Stopped, and suspected | Offered with the wrong average | Mended. An average of the script's own must be declared |
| A module keeps a broadcast mask of 4 MiB that stands for 1 GiB | 811 MiB, 2 s | 1,496 MiB, 9 s: a sample copies it in full | Open as the review ended |
| A dry run before the loop adds to a router's counts, in a buffer | A restart has other bits | The same, with no warning, since whole numbers may be a position | Open as the review ended |

The first two have one cause: a new rule took the only evidence that it had for proof. A branch looks like a chip's one-off, and a peek like a dry run.

By reading, a retry of a job that bf99e795 had noted could get the training which that job had left. That is mended too.

## What held

- Healthy jobs kept their bits and blamed nobody, mostly with every step sampled: experts and lazily made buffers, BatchNorm and spectral norm, reduced and asynchronous metrics, a rate by a coarse clock, a logger's thread, compiled models, and attributes of odd kinds, such as sparse and quantized tensors. They ran under DDP or FSDP2.
- Restarts had an unbroken job's bits and were proved: after dry runs and evaluations, with small buckets and bucket views, and after a late load of another run's proved weights.
- Folders that bf99e795 had trained and restarted went on and were proved: two loops, and two Lightning jobs that reload their data, one with persistent workers.
- A `Trainer` that died went on unasked under torchrun, under `supervise`, and with Slurm's variables after a first start by bf99e795. A second experiment was refused, also at its retry and with an empty `REPLAYAUDIT_RESUME`.

A script that sets its rate from the step, both before and in its loop, is now refused at a restart. The upgrade note says so.

**Wrong guesses.** We expected a logger's thread, DDP's earlier choice of buckets and a clock with ticks of 4 ms to break something. None did.

## The changed tests

Every change to an older test under `tests/torch`, `tests/frameworks`, `tests/generated`, `tests/adversarial` and `tests/documents` was read. None moves a limit, a seed or a workload to get a pass.

| test | verdict |
|---|---|
| About 20 that restart now set `REPLAYAUDIT_RESUME`; the unit tests of deleted code are gone | By [the rule](never-resume-unless-asked.md) |
| `test_persistent_workers_that_draw_begin_again_as_lightning_has_them` | Looser, by the rule: done rows come again |
| `test_a_wrong_value_is_kept_out_of_the_checkpoint`, for a count of tokens | Looser, by the rule: the count is now declared |
| A remote shell, and a script that reads its save | Easier set-ups pass. The harder cases stay as expected failures |
| `test_a_dry_run_within_one_tick_hangs_no_restart` | Stricter. Its 10 s limit served only the expected hang |
| A restart with `BackboneFinetuning` | Deleted without need, and brought back |

No new test waits by sleeping. The two in `test_supervised_recovery.py` passed once at a load of over 100, and those of timers once on the coarse clock.
A timer in a buffer is excused only if three runs give three values, so `test_timers_caches_scratch_and_own_metrics_stop_and_blame_nobody` could still fail on a coarse clock of an idle machine.

## Not tried

GPUs, real Slurm or Kubernetes, a verifier on another machine, and DeepSpeed's, TorchTitan's and Megatron's jobs. The rules for draws after a save and for earlier phases were only read.

## Since then

- **Find 5 is mended.** An expanded tensor's fingerprint takes each stored value once.
- **Find 6 stays, now with a warning.** We put back all buffers of any layer that has weights, and the router's restart then had the right bits. A further review kept a data position in such a layer: a restart trained one batch twice, and a proof withdrew an unbroken run. Both had worked before, so it is undone, and that case has a test.
- The rest of find 3 is a known issue.
