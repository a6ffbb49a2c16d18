# Saving in the background

## The problem

Training waited for every write and every read-back. At 4,096 ranks a save held it for 13 to 16 s ([where the time goes](where-the-time-goes.md)).
The least that a save can cost is one copy of a rank's share into the host's memory.

## The mechanism

| option | outcome |
|---|---|
| Threads do the I/O, and each of the ten or so rounds between ranks waits for a step's tally | Not built. A certificate would take ten steps, and none would come during an evaluation |
| **Threads run the whole of the old code, on a lane of the side channel** | Chosen. The report is what it was before, only later. The job learns of the end from one field of a tally that it takes anyway |

**One gate.** c442906a began a background save by a path of its own, which went round four later checks, and no test noticed. Now only `Writer._admit` gives out a step to save, with its fingerprints, small state and log.
A framework's read-back is one function on either thread. `test_one_gate.py` and `test_background_read_backs.py` failed with those checks taken out.

**A failed save** cannot be written again under its own step: a new attempt from there would fork the lineage, and replicas hold no copy of what a suspect wrote.
So each rank first tries a file three times, which settles a passing error. After that the job saves its newest step in place, between two steps.
A job that wants every step's checkpoint waits before its next update instead, and so loses none.

**Memory.** The copy is the state divided by its replicas, in the host's memory, and stays allocated: new pages took 0.67 s for each GB to fill, and kept ones 0.08.
A GPU's own memory is not touched. On CPUs it does count towards the peak: a rank with 0.33 GB had 2.08 GB, against 1.84 in place, or 13% more. With 3.3 GB it had 7.66, against 7.53 under `async_save`.
PyTorch rounds pinned memory up to powers of two, so the copies are packed into such blocks. **None of this has run on a GPU.**

## Which saves of a framework overlap training

| option | outcome |
|---|---|
| All that the audit protects from deletion: `Trainer`'s, Lightning's and TorchTitan's | Built, and taken back. A kill just after a synchronous save had returned lost that save, and a script that named its newest was refused |
| The same, and a restart finishes the read-back from stored fingerprints (c442906a's `unread.py`) | Not ported. It is the way to spare synchronous saves their read-back. But other chips then report for the old ones, which needs a review of its own |
| **Only asynchronous ones** | Chosen. Megatron's are now written asynchronously, and read back as the script finalizes them, since it may then delete the one before |

The tests passed with the first option, because tiny read-backs win the race. It showed once every background thread was held for four seconds, or until it was awaited. That is worth repeating after any change here.

## Where the time goes

Processor time for each GB that a rank writes, on one core of a busy machine. The disk took 0.25 s for a GB in three files.

| part | before | now | limit |
|---|---|---|---|
| In the stall: the copy | | 0.08 | 0.08 |
| In the stall: the recheck of the state | 0.05 | 0.05 | 0 |
| In a framework's stall: fingerprints of what it will write | 0.09 | 0.05 | 0 |
| PyTorch's CRCs | 0.23 | 0 | 0 |
| The file's hash, and writing it | 0.42 | the same | 0.31 |
| Reading back: the hash, and the fingerprints | 0.18 | the same | 0.10, in one pass |
| Reading a framework's chunks, for each of two readers | 0.65 to 2.0 | 0.38 to 0.52 | 0.08 |

Each change by itself, for three files of a third of a GB, as the median and worst of five turns:

| | seconds |
|---|---|
| Plain writes, and then `fsync` | 0.36; 0.40 |
| A checkpoint's files, before | 0.55; 0.66 |
| The disk is told to begin every 8 MiB | 0.42; 0.79 |
| No CRCs | 0.42; 0.50 |
| Both | 0.28; 0.31 |

The first row was a wrong guess at the disk's limit, so the benchmark's own disk now begins early too.
[The results](../docs/results.md#saves) have whole saves. In place, `Audit` stalls for 0.66 s at 1 GB, and in the background for 0.11.

## What is left

- The stall has eight rounds between ranks, and a framework's has five and a synced note. At 4,096 ranks that is a predicted 3 s. Three of the eight could be one.
- The recheck stays. Without it, damage at rest would cost the checkpoint and make its writer a suspect. A copy by `memmove` is no faster than PyTorch's: 0.096 s for a GB against 0.090, as medians of nine turns.
- A framework's files are read four times, and its read-back begins only at a step's end.
- At 10 GB the machine, which was shared, ran out of memory in the third job. `Audit` took 19 s there, beside the disk's 2.4. With memory to spare it took 8.5 beside 8.7, and at 4 GB 3.4 beside 3.1. The disk's own speed varied fourfold, so these need a quiet machine.
