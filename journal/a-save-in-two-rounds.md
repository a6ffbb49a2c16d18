# A save in two rounds

## The problem

At 4,096 ranks training stood for 1 to 2.7 s at a save, in 9 or 10 rounds. The checkpoint was then of no use for 8 s or more, and a crash in that time loses the whole interval.

## What training waits for

A save must follow the update's tally. After that it asked in turn: has a rank loaded weights, do the shared values agree, has the state moved, what was the worst coverage, who writes what, does the small state load, and has every host the memory?

All but the last two need no earlier answer, and those two need only the plan of who writes what. That is almost always the last save's. So each rank prepares its share for a guess, and all seven go in one round. If the plan is another, it takes a second. If anything is unusual, nothing is saved, and the old sequence looks into it.

A job that crashes as often as it saves has no last plan. So its first guess rides on the update's tally, and takes all copies of a tensor for equal.

| option | why not |
|---|---|
| One round, with the update's tally | The copy would be made before the state is verified, and the small state before a repair. It would save 0.2 s in 1,300 |
| A rank without memory waits alone | That needs no guess. But the others would wait for it in the job's collectives, whose timeout is not ours |
| Checkpoint 0 in the background | It costs 12 s once in a run's life. A proof needs that checkpoint, and once a step is taken a failed one cannot be written again. It gains from the rest of this page |

## From there to the report

- The sizes' two rounds are one, and so are the read-back's two. The look for a successor rides on the last tally. The step log's barrier is gone. That leaves 5 rounds of 9, or of 8 up to 64 ranks.
- A block's first rank fetched from 63 others in turn, each over a new connection, for the step log and again for `.metadata`. The values now go up a small tree, in 14 fetches. With eight ranks on a host, only 7 leave it.
- The step log is written beside the tensors. Above 64 ranks, rank 1 writes the manifest beside `.metadata`.
- Every atomic write tried to delete its draft after the rename. That is one operation of seven.
- The batches after a save go with their step's tally.
- A restart opened its writers' files in turn, which took 1.3 s at 4,096 ranks. It now opens 16 at once.

The barrier after `.metadata` is made stays, since [hosts that make a file together](where-the-time-goes.md#what-went-wrong) lost every checkpoint. So does each read of the read-back.

## The gains

`python -m bench.save_waits` has four ranks, 0.05 s for a file operation and 0.15 s for a round. These are rank 0's seconds in nine saves, from three runs by turns on a busy machine.

| wait | f204b4cb | 182dbe50 |
|---|---|---|
| Training, at a save | 1.26 to 1.38; 8 rounds | 0.33 to 0.36; 2 rounds |
| At a job's first save | the same | 0.50 to 0.53; 3 rounds. With the first guess, which came later, 2 |
| The step after a save | 0.38 to 0.41; 2 rounds | 0.18 to 0.20; 1 round. [A later fix](training-waits-for-no-file.md#the-rule) took this gain back |
| From there to the report | 2.87 to 3.13; 8 rounds, 26 to 29 file operations | 2.25 to 2.55; 5 rounds, 17 to 19 on the save's thread |

**We expected more of the last row.** The three rounds explain nearly all of it, as with four ranks every rank writes a step log, which takes longer than its tiny share.
The tree of fetches, rank 1's manifest and the load's opens show only in a large job. They have their counts, and were not timed by themselves.

A framework's save keeps most of its rounds. Only the coverage, the look for a successor before the report, and the step log gained.
