# An independent review for release 0.3

Two reviewers who had written none of the code attacked it in turn, each with a harness and faults of their own. Neither harness is in this repository.
**At 6bd7e27 the last run named no healthy chip, found no wrong `clean`, and lost no verdict.** Earlier commits had the first two faults, nearly all in `verify`.

## The first review

`verify` blamed a healthy chip if a job had other arguments, data or environment, lacked the launcher, had been restarted, or differed on every replica. It proved a framework's checkpoint whose callback or client state was corrupt.
A repair redid a step with other bits if the script changed state between micro-batches, and float8 products were replayed without their autocast. Most fixes are in 6d64def and 409397f. The second review began with them.

## What the second one did

It replaced PyTorch's CPU kernels with ones that flip a bit, and flipped weights and moments in memory. Meanwhile it killed, paused or emptied service nodes, killed agents and paused workers, 721 times.
Each `clean` checkpoint was compared with an unaudited run's, and each answer of the service with all earlier ones.

| from 9c14e1e to 6bd7e27 | |
|---|---|
| Cases | 934, in 1,264 runs: DDP, FSDP2, HSDP, compiled code, five frameworks, `verify`, `--follow`, `supervise`, and 15 mistakes of an operator |
| Drawn healthy jobs, about half of them killed once | 504. Nobody was named. Two stopped, both with state that no replay can put back. Four whose replicas really parted were refused |
| Drawn faults that fired | 126: 79 named, 40 left a suspect, and 7 did not change the run's result |
| Answers of the service | 1.09 million, with 234 verdicts and 6,473 certificates. None was lost or changed |
| On 9 virtual machines, at fe72f39 | 10 stand-in jobs under 34 power cuts, partitions, pauses and empty disks. All 6 faulty chips were named, and no other. All 571 `clean` checkpoints were right |

## What it found

| fault | now |
|---|---|
| **A wrong `clean`:** a proof skipped a Lightning loader's state, and saved values that were unsigned, text, bytes or sets | Compared (4f94f48) |
| **A healthy chip named:** a restart lost a threshold that no checkpoint held, or the verifier had another, and it first mattered on one rank | Mended for containers and the environment (4f94f48), and then for `args`, classes and modules (8a6870f) |
| A timer or a counter in the script made every verifier record nothing, so a corrupt checkpoint stayed on offer | Withdrawn, and a second verifier makes a suspect |
| A job with dynamic RoPE crashed at every restart | Mended (d50bc86) |
| An edited setting made `supervise --verify` start a healthy run from step 0 | Only withdrawn (8a6870f) |
| ZeRO 3 could often not be proved, and Lightning could not come back on fewer ranks | Mended (1283049) |
| `verify` without the launcher trained over the run's checkpoints | Refused for `torchrun` and `install` |

The second row was mended twice by comparing more variables. That makes the class smaller, and does not close it. [The limits](../docs/limits.md#ways-to-a-wrong-answer) say so.

## Still open

The last run had 247 cases, all that fitted in its time. Nine failed, each in a way that the documents now state:

- A script that changes a trained weight through `.data`, as SAM may, or a container inside another, can be stopped or get healthy suspects. Of 20 such SAM jobs with four restarts, 10 got suspects.
- With state that no checkpoint holds, a second verifier can end a healthy run's checkpoints for good, and make a healthy host a suspect.
- A fault in the step in which a timer first differs is refused `clean`, but is never withdrawn.
- A shell script that lacks the launcher trains over the run's checkpoints. Under `Audit`, a verifier's script really writes its own files.
- One DDP job with bucket views, unused weights and gradients zeroed in place has other bits after a restart. The cause was not traced.

On separate machines one job hung until its workers were restarted: the stand-in's own rendezvous waits an hour for a host that has lost power.

## Not tried

A GPU, float8, expert parallelism, TLS, PyTorch on separate machines, `verify` without root, and the cost. No PyTorch job had over 32 steps, so promise 3 was not tried at its rate.
Most jobs were forked from one process, and only a few started by `torchrun`. TorchTitan and Megatron-Core had nine cases between them.
