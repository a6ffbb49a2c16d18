# Looking back: the command, the ledger and the supervisor

**Problem.** After a naming every checkpoint was doubtful. `supervise` stopped with a spare unused, and with `--accept-doubtful` it could end with 0 on wrong weights.

## Replayers report, and the command decides

| option | result |
|---|---|
| Replayers send evidence to the service, as verifiers do | Any member's credential could then end a doubt, and each spare would need an agent |
| Each takes every Nth step | Processes that `srun` starts apart do not know N, and a dead one leaves holes everywhere |
| The command listens on a port | Another port and credential between hosts |
| **Tasks and results are files in the run's folder** | Chosen. A rename takes a task, and results outlive every process. One place has the rules, and its tests need no PyTorch |

The cost is that whoever can write in the run's folder can forge a result, as they can forge a checkpoint. And a difference in the last tasks may need a second start, as idle replayers end after a second.
The command's own work is 20 µs a step: 8.5 s for 432,000 steps, with mock replayers, on a busy machine (`go test ./internal/lookback -bench .`, one run).

Progress goes into the ledger with the findings, at most every 5 s and in the end every minute. So every node can show it, and a look back that dies has not lost what it cleared.

## When to look back

| spares left | options | chosen |
|---|---|---|
| None | Look back first, on the job's hosts; or when training ends | Neither alone. The first delays every restart, and the second could lose a month and outlast the log. So the job goes on at once, and is paused after 1,000 steps. That costs a long job one more restart |
| One, which finds a difference | Believe it; wait for a second host; or borrow the job's | Borrow. One faulty replayer must not withdraw anything, and the job will most likely go back anyway |

If the doubt cannot be ended, [its steps are done again](proving-a-way-on.md). Only if that is too far back does the job train on, since `verify` can still prove those steps, and the exit code is then 1.

## What we had missed

- The job's own note of a doubt did not name the chip, so it outlived the clearance. It does now. The library reads those notes too, so the service lists with each checkpoint the chips that are cleared in it.
- A failed sample withdraws the rescue checkpoint, and `accept_doubtful` prefers an older one. Up to a sample's interval was done again for nothing, so `accept_replayable` takes the newest if replays could give it back.
- A restarted supervisor whose job had nothing left to train would have exited with 0, since the doubt was not its own attempt's.
- The first estimate of the time left needed results from two polls, so it stayed empty if the replayers stalled after one.

## Pins

Keeping the checkpoints nearest to ages 1, 2, 4 and so on fails, because what is wanted next has been deleted. So for each power of two the steps are cut into blocks, and the first checkpoint of the last two blocks stays.
Whatever is wanted later is then kept now. The cost is disk: up to 11 checkpoints for a job that saves every 100 steps.

## Telling people

The dashboard once worked out its four answers about an incident in JavaScript, and `status` had none. The service now words them, so both say the same.
`status` stayed at 1 for ever after a recovery, since the newest checkpoint in doubt was still withdrawn. A doubt now counts only until a later attempt owes nothing to it.

An export during a doubt gets a text file beside its weights. To hold the export back, or to rename it, would break the script that goes on to read it. A mark inside the audit's own note would be seen by no uploader.

[A campaign](a-campaign-of-recoveries.md) has the results of drawn faults, and the time that a restart takes.
