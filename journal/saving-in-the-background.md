# Saving in the background

## The problem

Training waited for every write of the audit's own checkpoints, and for every read-back. With
TorchTitan's `async` mode, a save of 1.2 GB made a step of 2.7 s take 6.2 s, against 3.2 s unaudited.
The least that a save can cost is one copy of the state into the host's memory.

## The mechanism

| option | outcome |
|---|---|
| Threads do the I/O, and each of the ten or so rounds between ranks waits for a step's tally | Not built. A certificate would take ten steps, and none would come during an evaluation |
| **Threads run the whole of the old code, on a lane of the side channel** | Chosen. Both kinds of checkpoint share it, and the report is what it was before, only later |

The job's thread learns of the end from one field of a tally that it takes anyway. It waits only
before the next save, for a rescue and at the job's end.

A failed save cannot be written again, since the state has moved on, and replicas hold no copy of
what a suspect wrote. The job saves its newest committed state instead, and waits for that.

## What a thread beside training must not do

- Swap PyTorch's safe globals, which the whole process shares. The change is now for one thread.
- Use the GPU's slots, streams or memory. Eight programs hash pinned memory over the bus, on a stream
  of their own. This has not been run on a GPU.
- Call an unknown adapter's `read`, which may touch a model that is in mid-step.
- Read files that the script is rewriting: they are mapped, so that could kill the process. `Trainer`
  with an `on_save` callback, and a Lightning script's own saves, are therefore read back at once.
  So are DeepSpeed's saves and Megatron's synchronous ones, since
  [a review](independent-review-of-saves-and-the-tree.md) lost a run whose script deleted the save before.

## Wrong guesses

- That a new thread would keep the job's number of OpenMP threads. It got one for each core, and on a
  busy host the fingerprints of 333 MB took 2.6 s, against 0.09 s on the job's thread.
- That `atexit` would wait for the last read-back. Workers of `multiprocessing` run no such hook, and
  a DeepSpeed script gives no other sign of its end.

## Figures

`python -m bench.saves --rounds 1`, at 1 GB on three ranks. These are two saves of one job each, on a
busy machine, and so only a first look.

| | stall, s | until written or certified, s |
|---|---|---|
| the disk alone | | 2.1 |
| unaudited `async_save` | 0.16, 0.17 | 2.1, 2.2 |
| `Audit` | 0.15, 0.16 | 3.1, 3.4 |
| audited `async_save` | 0.30, 0.32 | 3.8, 3.8 |
| unaudited `save` | 2.16, 2.13 | 2.2, 2.1 |
| audited `save` | 2.27, 2.17 | 3.8, 3.6 |

With three times as many busy threads as cores, `Audit` stalled for 0.68 and 0.66 s, against 0.23 and
0.22 s unaudited, at about the same processor time.

The aim is to add at most a tenth to the stall. A framework's asynchronous save misses that. `Audit`
pays for its checks by keeping its memory, which `async_save` does not. What the audit still adds:

- A pass that rechecks the state before the save. On a CPU that costs about half as much as the copy.
  Without it, damage at rest would cost a checkpoint and make its writer a suspect, so it stays.
- About eight rounds between ranks, each of which waits for the slowest.
- Under a framework: a second `state_dict`, and the synced writes of the step log and of one note.
  Two further passes over the state are gone, as the files are compared with the vote itself.

## Later: the recheck and the step log leave the stall

At 0.6 GB, on a busy machine, `async_save` took 45 to 55 ms of processor time. The audit added about
30: 19 for the tally with its recheck, 3 to 8 for the step log, and 1 for the note. From a job's second
asynchronous save there is now no recheck, and the log is written in the background. The price is that
a value which rots between the update and the save costs that checkpoint, as one that rots during the
copy always did. At 1 GB the processor time is now that of the unaudited job, within the noise.

The one run at 10 GB on a quiet machine timed only the disk: 15.6, 5.6 and 5.3 s. Every job hung, also
the unaudited one. It had been given a relative folder, which the benchmark put into a `file://` URL.

## On cores of its own, at 1 and 10 GB

[The results](../docs/results.md#saves) have the table. The busy machine (`saves-1gb.jsonl`) had hidden a cost: at 1 GB the
audited `async_save` took 116 and 82 ms of processor time, against 72 and 66. At 10 GB it took 876 ms,
against 603, and `Audit` 690. So the cost grows with the state or its number of tensors. It was not profiled.

Time ran out in the second of three rounds at 1 GB, and 10 GB had one. There the unaudited job took 26 s to
write what the disk had taken in 3.8 s, and an audited one was certified sooner. We do not know why. With a save
every third step, the steps that count as usual may also overlap the writing.
