# How `make chaos` gets to a thousand faults

**The problem.** Chance may not take a majority down, and a node counts as down until it serves again.
So one cluster takes its faults nearly one at a time: the first drill staged 45 in 83 s, hosts
included. And a chip is named only once in a run, so a long run soon has no verdicts in flight.

**The choice.** Many short drills, five or six at once, each with its own seed, two runs and seven
corruptions. One long drill was not built. The price is that no ledger grows old: a rejoining node here
copies a minute of history, so the times below say nothing about a large ledger.

**Results**, on one shared machine of 32 cores whose load average was between 20 and 120. Times are in
seconds, as median / slowest 1% / slowest.

| seeds | nodes | faults | heal to a newer clean checkpoint (limit 20) | heal to a node serving (limit 30) |
|---|---|---|---|---|
| 1–16 | 3 | 850 | 0.7 / 5.1 / 8.5 | 0.5 / 2.6 / 3.3 |
| 1–16 | 5 | 961 | 0.8 / 6.9 / 18.0 | 0.8 / 5.3 / 13.8 |
| 17–26 | 3 | 498 | 0.7 / 4.8 / 11.2 | 0.5 / 2.5 / 3.0 |
| 17–26 | 5 | 519 | 0.7 / 4.2 / 9.0 | 0.6 / 4.4 / 5.5 |
| 1–16 again, at 60d2468 | 3 | 810 | 0.7 / 3.7 / 5.0 | 0.5 / 3.0 / 3.9 |
| 1–16 again, at 60d2468 | 5 | 872 | 0.7 / 4.0 / 7.3 | 0.6 / 4.9 / 7.4 |

No promise broke, and every run ended on the fault-free state. The clock runs on through whatever fault
comes next, the job's own restarts included, so the tails are upper bounds. The 18.0 s is too close to
the limit and is **not explained**: the folders of passing drills were deleted. `CHAOS=-keep` now keeps them.
It did not come back when the same seeds ran on a less busy machine. [Later it did, with logs](hunting-hangs.md#the-18-s-heal).

A leader's death added at most 1.4 s to a verdict on 3 nodes and 1.1 s on 5 (six deaths each, by crash and
by power loss, at the fault, the first replay and the proposal; 0.05 s when left alone).

**What failed.** Seed 17 failed on both sizes, and the test was wrong. It took any refusal by the trainer
for a bug. On 3 nodes the history shows `checkpoint_rot` striking the resume point 73 ms *after* the service
had recommended it. The trainer refused the file, the service stopped offering it, and the job went on from
the one before, which is all as it should be. The test now allows a refusal only of a checkpoint that an
event damaged after it was last chosen. The same drill showed two faults in the drill's scheduler: it waited
4 s for a checkpoint that the service had already listed as lost, and after losing a worker it restarted
a host that was already named.

## A second campaign

At 973a6a3, on 8 busy cores, 2,120 faults broke no promise. After a heal, clean moved within 11.1 s and a node served within 8.2 s.
A leader's death added at most 1.1 s. One drill failed all the same (seed 13, on 5 nodes): an agent that started while its disk was full exited.
It now waits for the disk (2746a10). We ran that seed again, and not the whole campaign.

## A third campaign

The next one was stopped after 18 drills, as one had [found a hang](starved-cores.md#a-real-hang). With that fixed, at 6453915, we ran all of it:
`make chaos CHAOS='-parallel 3'` on 4 cores of a busy Xeon, in 20 minutes. All 32 drills passed, and 2,072 faults broke no promise.
After a heal, clean moved within 12.4 s and a node served within 14.8 s. A leader's death added at most 1.4 s.

## After the switch to facts

We ran `make chaos CHAOS='-parallel 4'` twice, on 14 cores of a busy AMD EPYC that `make ledger-faults` shared. No drill missed a time limit.

| run | drills that passed | faults | `clean` moved within | a node served within | a leader's death added at most |
|---|---|---|---|---|---|
| first | 29 of 32 | 2,351 | 13.7 s | 11.1 s | 1.6 s |
| with both changes below | 32 of 32 | 2,252 | 13.3 s | 10.3 s | 1.6 s |

**Promise 2 broke twice** (seeds 1 and 7, on 5 nodes). Each time a checkpoint rotted while all nodes were without power. In seed 1, every node's first answers offered it, and were not stale.
A node took a run that it found in the ledger for a new one, whose files a host had just read back. Such a run now starts dormant, so answers are stale until the first look.
`Sweep` also waits for the ancestors' files. That part came after the second run had begun.

**The test was wrong once** (seed 13, on 5 nodes). The scheduler asked at 34.319 s, rot struck at 34.395 s, and the answer arrived at 34.498 s. The test now dates a choice by its question.
The scheduler still calls no `Sweep`, so a question within about 0.2 s after the damage can fail a drill.

**A write during the first hashing went unnoticed.** `TestACheckpointThatWasWrittenOverIsNotRecommendedWhileANodeHashesIt` failed once beside these: a fresh answer gave the checkpoint that was written over.
A new certificate stands in for a node's first hashing, and nothing looked at the files' stamps until that had ended. A new test of the monitor showed this gap three times of three, and we take it for the cause.
A sweep now compares the stamps during a hashing, and the look begins anew if they differ. Our first guess, a wait that ends before the hashing begins, was not confirmed, and remains possible after a stall of 0.3 s.

`make ledger-faults` passed with 500 faults on each size, and so did `make simulate` with 100,000 schedules.
