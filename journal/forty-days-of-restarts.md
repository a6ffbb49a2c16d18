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

It was the starvation. In each missed drill the job had saved nothing for that long, or had lost the report with a host. On idle machines all 32 passed, with 2,264 faults, before the changes below.

## What was tried

| option | result |
|---|---|
| Snapshots of the judge, or sealed entries | Not built. Replay was slow because it was quadratic. One limit may still need them: after 30,000 starts of 131,072 chips a rejoin took 22 and 24 s, with all three nodes on four cores |
| **A memo of what was traced, forgotten from the first attempt that changes** | We had feared that a stale one would hide a taint. It keeps nothing across a gap, and a test compares a judge that has it with one that forgets all |
| **Work out doubts only when asked** | A node that nobody asks does none, and an accusation costs one pass in place of three. Its gain for a start was not measured alone |
| **Guess a chip's number from the last list's order** | Look-ups in the map fell from 30% to 8% of the judging of a start, though those profiles were of different starts |
| Cache the spans of chips that have left | Not built: it needs a rule for every way in which they can come back |

Replaying 6,000 starts of 4,096 chips took this much CPU, in three runs each by turns:

| | seconds |
|---|---|
| Before | 10.9 to 12.2 |
| Memos, lazy doubts, and an index of checkpoints by path | 1.8 to 2.1 |
| And a quicker ID of a checkpoint, no deep copy of a certificate, and decoding on several cores | 1.3 to 1.7 |
| All that, but no memos | 6.2 to 6.8 |
| All that, but no lazy doubts | 1.2 to 1.5 |

What is left of a replay is applying the entries (28% of the process's time), the node's check and rewrite of its disk (15%), garbage (13%) and decoding (11%), as measured before the third row.

**A start's cost still grows,** twofold over ten times the history, where it was fourfold with the earlier client. Each change lists the spans of all accusations again, and every report carries up to 1,024 convicted chips. We did not measure those apart.

## Wrong guesses

A million chips did not drain within two minutes, and nodes turned away over 20,000 calls a second. That had two causes, so each fix alone looked wrong.

| step | calls turned away |
|---|---|
| A huge job's longest wait grows with it | 21,000 a second |
| And its hosts back off when they are turned away, since a node's line is paced by its cores and not by what it achieves | 28,000 a second |
| Instead, the synthetic agent judges a record whole. It had read each piece as a record, so a list of chips could look like a claim, and that host ignored every back-off | About 22,000 a second; drained in 112 s |
| Both | 104,000 in all, and then none. The run was ended before it drained |

The earlier client waited for every 64 reports to settle, which forced half-heard lists out, and it accused as often. Its ledger of 131,072 chips had 87 MiB, where this one has 38. We did not time a rejoin on that ledger again.
