# Looking back: the log and the replayer

**The problem.** After a naming only `verify` could end the doubt, by running all ranks again. One rank's step can be repeated alone, given the step's weights.

## What a replay compares

| option | why |
|---|---|
| The whole claim | No. A first step does more than later ones, and a forward error that changes no gradient needs no rollback |
| The claim's gradients only | No. They are hashed before autograd adds them up and before DDP or FSDP2 copies them. An error there would be cleared |
| Those, the buffers, and a fingerprint of all that is sent | Chosen. It costs one more pass over the summands. [It proved too little](all-that-a-step-reads-and-leaves.md) |
| The sums' block checksums in place of that pass | Free, but a float64 sum loses the low bits of a block's tiny elements. The hash belongs in that kernel. Apart, it was predicted at 2% of the 70B job's step. [It is there now](the-logs-pass-and-the-heap.md) |

Which summands can a lone replayer know? Rules by pattern and buffer had a special case each for HSDP, for DDP without `no_sync`, and for carried gradients.
Now the job logs all fingerprints, and the replayer answers every sum that it lacks with NaN. What comes out all NaN is not compared.
That leaves what a chip makes of summed gradients. To log those takes 32 bits a weight for each micro-batch, against about 3 for the weights, so it is done only up to 1 MiB a step.

DDP has other buckets in its first step. The replayer cuts its own buckets up and tries that order too. A hash that ignores order would miss a misplaced copy.

## Packing

Differences of the bits as whole numbers, zigzag, byte planes, zstd. On 4M normal weights that moved by 0.0015 of their size, in processor time on a busy EPYC, three runs each:

| | bits a weight | packs, MB/s | unpacks, MB/s |
|---|---|---|---|
| bfloat16, zstd's level 1 | 2.84 | 217 to 241 | 537 to 540 |
| bfloat16, with the search for matches cut down (chosen) | 2.62 | 285 to 290 | 542 to 594 |
| float32, level 1 | 18.66 | 294 to 299 | 560 to 600 |
| float32, cut down | 18.44 | 293 to 378 | 407 to 575 |

That is far from the memory's bandwidth. NumPy makes seven passes for bfloat16, which one native kernel could fuse. It was not tried.
A step's other details are packed with the last whole step's as zstd's dictionary, so idle generators and constant buffers cost little.

## What went wrong

- DDP's backward pass fails on PyTorch 2.16's fake backend, whose future has no tensors. The replayer registers its own kernels for c10d's operators.
- A replayer with the chip's very fault matched the faulty step. Now a match needs a control until one has passed. A replayer that errs alike in just that step would still match.
- A control has the suspect's shapes, and its own shard may be shorter. It failed until the shard's fingerprints were left out for it.
- A copy of a run read the original's log, by its absolute path.

`Audit` and `FrameworkAudit` return a `Replayer` from `__new__`. A mode within them would have needed a branch in nearly every method, and could have reached the spool.

## Eight replayers on a long log

On 256 steps and a busy machine, eight were only 3.1 to 5.3 times as fast as one. On 2,000 steps and cores of their own, they took 10.9, 11.9 and 10.1 s, against 68.3, 72.4 and 68.2 by turns.
That is 6.1 to 6.8 times as fast, where stretches of 32 steps allow 7.8. They used 3 to 12% more processor time. The log was in memory, and the times leave out importing PyTorch.
