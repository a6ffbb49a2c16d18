# Old step logs are packed, and deleted only behind proofs

## The problem

Nothing was ever pruned from `trails/`, `batches/` or `logged/`. A step takes 219 bytes of each rank's log. By calculation, 40 days on 4,096 ranks (576,000 steps, 2,880 checkpoints, 3,000 restarts) left 517 GB of logs and 12 million files.
Nearly all of those files were notes of one batch. A framework's job left 12 million more, with its random states.

They cannot simply be deleted. A run that nobody has verified is proved from step 0, any old checkpoint may be proved or resumed from, and logs cannot be made again.

## The options

| option | what is left | what is lost |
|---|---|---|
| Delete what is older than a look back reaches | A fixed amount | Every proof of a run that has had none |
| Keep only some ranks' old logs | Little | A proof that differs names no suspect, and withdraws from its first step on, as it does for a lost log |
| Keep two sums over the ranks for each value, the second weighted by rank, as c442906a did | 1 MB a day | Where several ranks differ, all are suspects. The verifier needs a second way to compare everything, also across changes of the number of ranks |
| **Compress all of a checkpoint's files into one, and delete it once proofs have left it behind** | See below | Nothing, unless three clean copies are all lost |

We built only the last. The third is the way on if an unproved run's logs must stay small at 100,000 ranks.

## How it works

- Rank 0 does it on a thread, for checkpoints that are 25,000 steps behind the job. Readers try the loose file first and then the pack, so a kill or a second job loses nothing. Each block is read back before its files go.
- The checkpoint's folder in `trails/` stays, since restarts and the command read those names to learn how far the run has been.
- A log is deleted if three clean copies follow it on the job's own way, and it leads to no other checkpoint that is still there.
- Rank 0 notes all ranks' batches in one file. Its format for one rank is the old one, so old notes are still read.
- An attempt's note in `logged/` lists every chip. It goes once the attempt leads to no recent checkpoint, unless a doubt is open.
  Our first rule was "before the newest old checkpoint's attempt". One short excursion from an early checkpoint would then have deleted the notes of recent steps.

## What is left

Packing 200 steps of 256 ranks, with random fingerprints in a real log's lines, gave 35 bytes for a rank's step under DDP and 46 under FSDP2. It took 0.2 s of processor time. The rest is calculated from that:

| the same run, in a loop under FSDP2 | size | files |
|---|---|---|
| Before | 517 GB | 12 million |
| The last 25,000 steps, loose | 22 GB | 8,100 |
| Older steps, if the run is never proved | 104 GB | 2,755 |
| Older steps, under `verify --follow` | None | None |
| `attempts/` and `launches/`, which are not pruned | 0.8 GB | 20,000 |

So **the bytes are bounded only in a run that is proved.** A pack is also a single file, whose loss ends later proofs, as the loss of all ranks' logs did before.

## Later

The deletion [lost logs that proofs needed](bugs/step-logs-are-deleted-that-a-proof-needs.md), and is gone. Logs are only packed.
