# An independent review of the service's rules

**Problem.** The service's guesses about empty disks, moves, silence and hosts' names were replaced with rules, and several tests with them. A model that wrote none of that
listed the new promises ([117 to 123](../tests/promises.md)), recorded clients under faults, attacked the rules through the real programs, and read every changed test.
The machine had 32 cores and a load of 50 to 350 throughout. No run was repeated to get a pass.

## The record

| run | what it held | result |
|---|---|---|
| `make check-promises SEED=66031`, 3 nodes | 40 jobs, 79 node faults, 24 process faults, 26,481 answers, 18 verdicts, 401 certificates | held |
| The three new stories and `exact_faulty`, seed 6602, 5 nodes | 4 jobs, 2,192 answers, 4 verdicts, 39 certificates | held |
| `SEED=66042`, 5 nodes, with the new stories and most fixes | 61 jobs, 63 node faults, 37 process faults, 35,407 answers, 28 verdicts, 651 certificates | held |
| Six stories, seed 6603, 3 nodes, after the fixes below | 6 jobs, 13 node faults, 7,003 answers, 6 verdicts | held |
| A second recorder, with proxies and planted errors, 3 nodes | 47 runs, 79 faults, 6,419 answers, 5,073 submissions, 23 verdicts | 3 breaches of 19, below; all 16 planted errors were found |
| The same, 5 nodes | 87 runs, 127 faults, 9,922 answers, 8,840 submissions, 45 verdicts, 4 halts | held, with 19 as below |
| The same, 3 nodes, after the fixes below | 132 runs, 107 faults, 17,527 answers, 13,316 submissions, 62 verdicts, 6 halts | held, by the original rules |

`check` exited with 5 for a spare that no run had had, while its JSON was not `stale`. The code is right: 0 would pass a host that may hold the named chip, and 1 would drain it.
The review first let its own copy of that checker accept `undecided`. The command has since been changed to print `stale` too, so the original rule stands.

## Attacks that found nothing

- **Launches as differences.** 30 starts of a 20,000-chip job on drawn sets of chips, with 10 to 80 of its 80 parts reported, while nodes were killed, paused and emptied. Another run then named two chips.
  Every node doubted just the starts that had listed them, also after a power cut: 14 and then 17. With a node-by-node upgrade from bf99e795 in the middle: 12 and then 20.
- **Digests and shedding.** Three jobs of 128 chips on real agents, while 600 callers crowded nodes limited to one core, which were upgraded, killed and paused. One node shed over 7,000 calls.
  Every checkpoint was certified, the chip was named, and only the healthy run that had it was doubted. The spools were empty 4 s after the last job.
- **Data of bf99e795.** Ten runs (healthy, sampled, moved, heirs, named, halted, lifted, halted after a move) gave the same resume points after a node-by-node upgrade, to old and new commands. The eight that had one trained on. The old backup verified.
- **The permit and the mark.** All disks empty, all rolled back, emptied again within the permit's hour, and from before an override: each waited and said why. One newer disk was enough to go on.

## Finds

| find | cause | state |
|---|---|---|
| Disks from before a restore served at once, and a named host passed `check` | No mark held against an unrelated history | Mended |
| A named GPU passed `check --serials` with board serials, `nvidia-smi -L`'s output, an error's text or a shortened UUID | Any list ruled out every accused chip | Mended |
| A halt after a move was lost in a restore, and deleting only `*.ledger-*` let jobs and heirs go on from before it | A former name's checkpoint was held only against that name's notes | Mended for jobs and later heirs. Open for an heir from before the move, if the ledger lost the move too or its nodes see no folders |
| `checkpoints` called usable what `resume` refused after a restore | It did not read the folder's notes | Mended |
| A report of a taint or a damaged file could be turned away as routine (read, not run) | It was not counted as an accusation | Mended |
| A new `resume` told the user of an older node that a halt was lost, and to delete its notes | The older node does not list misses | Mended |

**Wrong guesses.** A mark seemed able to exceed the best disk after idle elections, but it has the term of an applied entry. Drawn orders of moves first seemed to lose a halt with no restore at all.
There had been no halt: the chip was named, and the run was not halted. That fits the older rule that a wrong *replay* halts nothing, though its self-check passed; the claim itself was not read.
With a self-check that is blinded on purpose, that step's checkpoint stayed `clean`. Whether such a replay should halt the run is a lead.

## The changed tests

Each replacement is as strict, or demands a refusal on evidence for which another test already did. The deleted tests of `standing`, `fact` and `to_facts` went with code that nothing called.

- Two protections are really gone, as the rules intend: two hosts with credentials can put another run's unproved steps in doubt, and a snapshot whose original is gone passes its halt to the moved run.
- `TestCheckCannotTellOfAnAccusedHostThatHasNeverCalled` was deleted without a word. `TestOutsidersCanNeitherWriteToARunNorDrainItsHosts` has its exit 5 and its `repair`.
- Two tests in `old_disks_test.go` needed a node's reason within `--timeout 1s`. They now use the default.
- The command's 69 new or renamed tests ran three times on two cores, 16 at once. Only `TestNoReplayerOutlivesAKilledLookBackEvenInASessionOfItsOwn` failed, each time, and only with `TMPDIR=/dev/shm`.

**Not tried.** TLS under load, real GPUs, a look back, and a cluster of more than one machine.

## Since then

Nodes that see no folders missed a lost halt of an origin that had moved. The service now says where a run's folder has gone, and `resume` reads the notes there.
