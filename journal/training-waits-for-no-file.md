# Training waits for no file

## The problem

At 16,384 ranks, [all stood for 50 s](the-whole-story-at-scale.md) while rank 0 synced its note of a passed sample, and 4 s for its note of the batches. At 4,096 ranks those took up to 1.7 and 3 s, and DDP's buckets 2.4 s.

We wrote the guard first. In `test_hung_storage.py`, every operation in the run's folder and every command blocks, and the main thread's are listed. We knew of three notes, and it found six more, and a read.
Reading the code added the reads of a restart's first step, the budget's look for suspects, DeepSpeed's generators and Lightning's next batch. A second guard runs all six frameworks.

## The rule

`record/notes.py` has one thread and a queue of 256. A newer note takes the place of a queued one for the same file. A failure is logged, and tried again at each checkpoint and at the job's end.

**A crash that loses queued notes must be no worse than one just before they were made.** So no checkpoint gets its manifest before every rank's earlier notes are written or have failed, and a job that stops or ends waits up to 30 s for them.

| note | if a crash loses it |
|---|---|
| A passed sample | A later failed sample withdraws more |
| DDP's buckets, counted buffers, the model's description, the spools' place, the log's choice | No checkpoint after step 0 exists without them, and the next start notes them again |
| The replay log's note of an attempt | That attempt has no checkpoint to clear |
| That the script draws ahead | A job that may be refused for it waits for the note, since its launcher then kills rank 0 |
| A step log | Its checkpoint has no manifest |

**That rule was wrong for two notes,** the batches and the generators that follow a checkpoint. An independent review killed a job a whole step after its save, on slow storage, and the restart had other bits, or took other data. A crash just before those notes had always done that, but it was a moment and not an interval.
So a save's report waits for those that are queued. And once the tally shows that the save has ended, one step waits for them before its update, for up to 30 s, and takes a round. A slow save, as a large job has, hides all but that round.

Claims, convictions, doubts and attempts are no notes, and stay synced. Reads moved to the start. The budget's look for suspects is made there, and again on the thread after each review, so it may be one review old.

## Options

| option | result |
|---|---|
| A thread for each kind of note | The log's note had one, and the step log its own retries. Nothing ordered them before a checkpoint. Both are gone |
| One thread for each `World` | Adapters have none at hand, and an exact job makes a new one as it rejoins. One for the process is simpler |
| A checkpoint waits until the queue is empty | Our first version. With a sample in each step and slow storage it never would be. Notes now have numbers |
| The progress note on that thread too | Not done. It had its own, and `supervise` kills a rescue whose beat waits behind a slow note |

## The gain

`python -m bench.save_waits` makes each file operation take 0.05 s and each round 0.15 s. These are rank 0's seconds and the main thread's file operations, in three runs by turns on a busy machine.

| step | 02c0177b | 2f615bb2 |
|---|---|---|
| The first | 5.94, 5.97, 5.97; 57 operations | 2.67, 2.86, 3.23; none |
| The one after a sample, in which that passes | 0.83, 0.85, 0.97; 7 | 0.45, 0.49, 0.55; none |
| The one after a save | 0.73, 0.74, 0.79; 7 | 0.35, 0.37, 0.38; none |

## What still waits

- One step after a finished save, as above. The table's last row was timed before that.
- A save waits for the one before it, so storage that hangs ends a job at its second checkpoint.
- A framework's save, and a script's export, touch the folder on the main thread.
- A step appends a line to the host's own spool. If that lies on shared storage, training waits for it.
- A fault's records, and a new attempt.
