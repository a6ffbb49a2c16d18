# Every claim, or a tally?

**The problem.** To certify a checkpoint, someone must know that every chip passed every step. Either
(a) every chip's claim for every step goes to the service, which counts them, or (b) the workers' tally
does the counting, hosts report once a window, and claims stay on the hosts until a case needs them.
The system was built as (b) first. To compare, we added (a) in 36159d2 and removed it in the next commit.

The experiment flatters (a). It counts claims in the judging node's memory and settles them at once. A
real one would have agents keep each claim until its step was in the ledger, or it would lose a run's
certificates at every change of leader. In both, alarms and hearings take the same path.

The hosts are synthetic, so this is about capacity and says nothing about detection. Each run has five
nodes, 26 steps of 1 s, a checkpoint every 20, and five faults. Each figure is from one run.

| chips | design | nodes' CPU | calls | sent | verdict, slowest of 5 | checkpoint to clean |
|---|---|---|---|---|---|---|
| 4,096 | (a) | 22.2 s | 17,134 | 22 MiB | 2.02 s | 0.26 s |
| 4,096 | (b) | 16.8 s | 4,790 | 4 MiB | 2.02 s | 0.19 s |
| 16,384 | (a) | 34.6 s | 57,402 | 87 MiB | 2.03 s | 0.36 s |
| 16,384 | (b) | 21.6 s | 12,316 | 18 MiB | 2.02 s | 0.26 s |
| 65,536 | (a) | 51.4 s | 220,492 | 352 MiB | 2.02 s | 0.49 s |
| 65,536 | (b) | 21.9 s | 21,615 | 69 MiB | 2.02 s | 0.26 s |
| 131,072 | (a) | void: the generator fell behind | | | | |
| 131,072 | (b) | 32.9 s | 36,629 | 137 MiB | 2.01 s | 0.25 s |

The CPU figures include a fixed part, for the drill's own polling and raft's heartbeats. Two seconds of each wait
are the step and its replay. The first four rows are from a shared, overloaded machine of 32 cores, and
the others from one virtual machine of 8 cores that also ran the generator.

**When a host is lost.** We cut one host of 512 off from the service at step 5, while it went on
training. Under (b) checkpoint 20 was clean within 0.26 s. Under (a) it never was: eight chips' claims
were missing, and missing evidence is never a pass. One broken agent stops a whole run's certificates, and
a host that dies with unsent claims stops them until the job rolls back.

**We kept (b).** (a) buys no earlier verdict, since an alarm is sent at once in both. What it does buy is
that a certificate would rest on each chip's own word and not on the tally. (b) answers that with a tally
that checks itself, and with three hosts that must report it alike.

At the everyday size (a) costs only a fifth of a core more. It is the lost host that rules it out there,
not the load.
