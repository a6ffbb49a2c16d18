# An independent review of looking back and recovery

A model that wrote none of this code tried to get a wrong clearance, a healthy run sent back, a healthy chip named, two jobs at once, or a lost checkpoint.
Most cases were a small FSDP2 job on three hosts under `supervise`, with a log. One bit was flipped beneath the audit, and the chip was named some steps later.
The last weights were compared with an unaudited job's. Each case ran once or twice, so none of this is a rate.

## Finds

| trigger | what happened | when it was run again |
|---|---|---|
| An error in a batch that the chip makes between steps, or in an evaluation that sets the rate | Cleared, and exit 0 on wrong weights | Mended if a product runs there before every step. Rarer work is a known issue |
| An error in a shard's first weights | The same | Mended |
| An error in a score that the marked function returns in a closure | The same | Mended |
| An error in `w.copy_(w.tanh())` after the optimizer's step | The same | **Open**, as a known issue |
| An error that the chip repeats in both runs of a sharded update | The same | **Open**, as a known issue |
| A run is moved aside, and a new one begins in its folder | `look-back` cleared the old run's wrong step from the new run's log | Refused |
| The marked function reads a changing threshold from a file or the environment, and only one rank's batch meets it | A right step was called wrong. A list of names mended that, but lacked `numpy.loadtxt`: idle spares then sent a run with no fault back three times | Mended |
| The supervisor and its keeper are killed together | Two jobs trained 42 steps side by side | The second supervisor refuses |
| With `on_error="repair"`, a checkpoint is saved after the naming | The whole run was proved, with no look back. The weights were right | It looks back |

## What held

These ended on the right weights: errors in clipping, its norm, an average of the weights and the last update; in steps 1 and 2; before a restart; in accumulated gradients; and with the budget set to shed all it may.
So did two faulty chips, one spare while old checkpoints were pruned, and wrong scores in an object, a dataclass, a large tensor, a long list, an array, a whole number or a queue.

[Six new stories](../tests/promises/recoveries.py) check [promises 124 to 132](../tests/promises.md) while nodes fail. A log that was missing, cut, damaged or another run's cleared no step that it lacked.
Nor did two replayers with one fault, or the named host, and a killed replayer cost only time. No healthy chip was named.
On the last runs, with seeds 12 and 13, 13 jobs met 47 node faults and broke no promise. Five older stories were among them.

Earlier runs failed three times, for the check's own reasons:

- It asked for `status` to exit with 0 while a node was down. It now asks between faults.
- It drew step 10 for an unseen error. That step has an outlier, so a sample saw the error.
- The old rule 46 forbade any start at step 0, which `supervise` may now make. It now allows one only if every checkpoint follows a real, unseen error.

## Not tried

Frameworks, GPUs, teams of replayers, the log on the hosts' own disks, errors inside a sum over ranks, `--redo-at-most`, the excuse of steps older than 20,000, and the budget's odds. The other older stories were not run.
