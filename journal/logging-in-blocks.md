# The replay log in blocks of ranks

## The problem

Each rank had its own files. [On a cluster](the-whole-story-at-scale.md) a replayer spent 4.9 s on a step at 4,096 ranks, besides computing it, and 73 s at 16,384. The limits are 0.6 and 2.4 s.
Most of that came with the first step of a start, when it lists and opens every rank's files. And at each start all ranks made a file at once, and looked up the size of every earlier one.

## What was built

A *block* is a run of ranks that share their files: about the root of the job's size, at most 64, and fewer if a step of theirs would pass 64 MB. So 4,096 ranks of a small model have 64 blocks. With the 70B model's 7.6 MB a rank they have 512, one for each host.
Each rank still packs and checksums its own frames. Its writer's thread sends them to the block's first rank, and waits for the answer as it did for the disk. A failure is a gap, as before.

- **The same checks.** A replayer still sums every rank's term, and checks every slice. A checksum is taken by the rank that made the frame, and keyed by that rank. So a suspect's host that writes a block can lose or damage others' frames, which keeps the doubt, but cannot make one pass. Whoever has the run's key could always forge a log.
- **Lost hosts.** A step needs every rank's frames, so a first rank that dies loses no step that its own death would not have lost. At an orderly end it waits up to 20 s for the others' last frames. After an error it waits only while they are heard from, and 2 s more.
- **Marks.** Frames are chained, so a task in the middle of a file had to walk it from the start. A table at its head now gives each stretch's place. It is only a hint: a wrong one leads to no frame.
- **Aside.** A replayer needs all ranks' weights, but the batches and tapes of three or four. Those are in a second file.

## Each change's gain

`bench/read_log.py` has the real writers log a made-up job with the record sizes of `bench/scale`. It then asks for one task of 32 steps as a replayer does, from a new start, and charges 13 ms for each listing, opening and read.
These are means for a step, from three runs each, side by side on a busy 32-core Xeon (`read-log.jsonl`). For 11fc7396 the benchmark needs `Folder` imported from `log_files`.

| ranks | version | seconds | processor, s | file operations | MB | the task's first step, s |
|---|---|---|---|---|---|---|
| 4,096 | 11fc7396 | 0.90 to 0.99 | 0.98 to 1.05 | 1,664 | 98 | 14.8 to 16.9 |
| | The new reader, on that old log | 0.81 to 0.88 | 0.84 to 0.92 | 1,793 | 61 | 7.6 to 8.3 |
| | Blocks and marks; a step's frames are read once | 0.31 to 0.33 | 0.27 to 0.29 | 69 | 35 | 1.2 to 1.3 |
| | And the rest aside; a block's frames and slices are taken together | **0.10 to 0.12** | 0.09 | 7 | 2.2 | 0.5 to 0.6 |
| 16,384 | 11fc7396 | 4.8 to 4.9 | 3.1 to 3.4 | 13,825 | 230 | 43 to 45 |
| | The new reader, on that old log | 4.6 | 2.8 to 3.3 | 12,803 | 92 | 17 to 20 |
| | All changes | **0.33 to 0.35** | 0.23 to 0.29 | 25 | 4.0 | 2.0 to 2.7 |

The last two changes were not timed apart. The bytes are the gain of the first, and most of the processor time that of the second. What is left is about 20 µs of Python for each rank and step, so it still grows with the job.
This machine is kinder than the cluster, where 11fc7396 took five to fifteen times as long, over fewer steps.

| on the job's side | 11fc7396 | now |
|---|---|---|
| Files that a start of 4,096 small ranks makes | 4,096 | 128 |
| Earlier files that it looks up after 225 starts, by count | 921,600 | 28,800, on the first ranks' threads |
| The writer's processor time for a step, after 0, 25 and 225 starts (three runs) | 0.09 to 0.13, 0.18 to 0.33, 2.9 to 4.9 ms | 0.09 to 0.15, 0.10 to 0.15, 0.13 to 0.18 ms |
| A first step's wait for the free space of a disk that hangs | 5 s on each rank | None. Rank 0 looks as the job starts |
| Rounds for the log's reach, at 0.3 to 0.9 s on the cluster | One in a first step, and in every 32nd | None. It travels with the next sample's or checkpoint's |

The writer had compared every earlier file with every other, for each frame.

## What it costs

- A block's first rank spends 38 to 58 ms of processor time on a step of 64 small ranks, and 256 to 265 ms on eight of 7.6 MB (three runs, over loopback). That is on other threads and partly in the kernel. We did not measure how much of it the job's thread feels, and the choice to keep a log does not count it.
- Batches and weights now cross the network on their way to the log, authenticated but not encrypted.
- Damage to a frame's header hides the rest of that stretch for the whole block. It hid the rest of one rank's file before, which cost more steps.
- If a job ends by an error, a rank that comes 2 s after its block's first loses what it logs on closing.
- `status` learns of less room or of pruning up to a checkpoint later.

## Looking back at 20,000 steps

This is arithmetic, from the times above, steps of 6 s, 17 s for a replayer's start, 100 starts and the command's order of tasks. 64 replayers need 31 minutes to compute.

| ranks that the chip has had | with tasks of a stretch | with shorter ones |
|---|---|---|
| 1 | 34 minutes | 34 |
| 10 | 48 | 41 |
| 50 | 178 | 62 |

A replayer poses as one rank before its script starts, so each rank's steps need replayers of their own, one set after another. Fourteen tasks then left 50 of 64 replayers idle.
The command now cuts tasks down to two for each replayer that it has heard from, and at least four steps. **The limit of 40 minutes is missed if the chip's rank shifts often,** and `supervise` shifts all ranks behind a host that it replaces.
A spare could take the lost host's place, or the replayers could be divided among the ranks.

## Options that were not built

| option | why not |
|---|---|
| Sums of the terms, made by the job's tree | A replayer must read every rank's slice of the weights anyway, and the term is beside it |
| A host's ranks append to one file | Only eight times fewer files, and appends from several mounts are not atomic |
| A file for each stretch, in place of marks | Six times the files to make, list and look up |
| Frames over the side channel | A lost rank closes that, just when the last frames matter |

## What is left

- A log on the hosts' own disks keeps a file for each rank, and so costs a replayer about what the old log does.
- A real model's step is bound by its bytes: 31 GB for the 70B model. No change here touches that.
- On a CPU, a launch's first step still lends large weights to the writer, and waits while that takes 4 MB a second or more, to spare a copy.
- A pipeline still logs its summed gradients whole. By reading, to drop them is no fix: its schedule divides them inside the marked function, so no step could then be cleared. `AfterScatters` would have to follow that division.
