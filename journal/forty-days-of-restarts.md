# Forty days of restarts

**The problem.** After 3,000 starts a node took 3 to 7 s to rejoin, and a start cost four times as much as at first. The load that showed this was not in the
repository, and synthetic hosts lacked a PyTorch job's screening, log and doubts. They now send those, and `make limits` plays the history through the API.
Each start saves once and replaces a host. One in 25 has a named chip and one a lone suspect, both repaired, and nothing is ever proved.

## Where the time went

Three nodes and 4,096 chips, around the 2,000th start, by `perf` on a busy machine. At the 3,000th a start took 264 ms of the nodes' CPU.

| | share | what it must cost |
|---|---|---|
| Working out all checkpoints' doubts, for each entry and three times for each accusation | 48% | Once, and only if somebody asks |
| Pins: the steps to replay, and the ways back | 18% | The 64 attempts that a checkpoint lists |
| Collecting garbage | 10% | |
| Tracing the whole ancestry for a spoiled step, for each report | 5% | Its 64 newest attempts. All hosts' reports pay this, and the load sends only a few |
| System calls | 7% | About 10 ms a start: five appends, each synced on three nodes |

A rejoin copies and hashes 38 MiB, which takes this machine under 0.1 s. It took 3.9 to 4.5 s.

## A question for other machines

The one machine that we had was at a load of 60 to 380 on 32 cores. There three of `make chaos`'s 32 drills missed their time, and fifty runs did not drain at all.
Is that the system or the starvation, and what are the limits' times? Machines that run nothing else can say. Eight cores each are enough, but for a million chips.
