# Checkpoints that cost a rank the same in any job

**The problem.** A review extrapolated our PyTorch checkpoints to 4,096 ranks. Every rank unpickled all
ranks' metadata (134 s and 17 GB), every report listed every file, and `resume` hashed a terabyte in one
process. It already shows on one machine. These are processor seconds for each rank, median and
largest, with the same 20 MB on each (`python bench/checkpoints.py ranks 4 16 64`):

| ranks | checkpoint at e42184d | now | restart at e42184d | now |
|---|---|---|---|---|
| 4 | 0.30 (0.53) | 0.20 (0.21) | 0.60 (0.70) | 0.10 (0.17) |
| 16 | 0.60 (1.22) | 0.21 (0.31) | 0.68 (0.99) | 0.12 (0.23) |
| 64 | 0.93 (3.30) | 0.26 (0.43) | 1.42 (1.80) | 0.12 (0.24) |

The manual (`docs/checkpoints.md` at 9d861bf) has the figures for Llama 3 70B.

## The metadata

The audit needs none: each file now ends in an index of itself. But plain `dcp.load` needs one pickle
that lists every chunk, and that is 7.4 million for the 70B model.

| option | why not |
|---|---|
| Rank 0 collects and pickles it, as PyTorch does | Merely unpickling it takes 62 s and 6.4 GB. In a thread it would hold the interpreter's lock against training |
| PyTorch's metadata for each rank (`use_collectives=False`) | A reader sees only its own rank's, so nobody can load the model on fewer ranks |
| A tiny pickle that calls our code to gather the indexes | It is not told which folder it is in, and the reader would need our package |
| Ranks pickle their parts, and rank 0 joins them | 705 MB and 4,096 files through one rank |
| **Each rank writes its part into its slot of the one file** | chosen |

Only the first and the last were built. A pickle is a program for a stack machine, and up to protocol 3 it has
no frames and names its memo's places itself. So "append this chunk to list 57" is a few bytes that any rank
can write without knowing the others'. The result names only PyTorch's own classes. As a side effect the audit
no longer unpickles metadata at all, and the restricted unpickler went.

The price is a file that many hosts write. Slots are whole pages, and another host reads each back, so
a file system that cannot do it gives a tainted checkpoint and never a wrong one.

## Who writes a tensor

PyTorch's coordinator sees every rank's list, and takes two plain tensors of one name for copies. That loses
experts and flat shards without a word, which is why we used to refuse them. Comparing fingerprints by
listing them grows with the job. Instead each copy gets a random weight, and the tree adds four numbers for each name. The plain and
the weighted mean agree only if all copies do. One rule then covers DDP, HSDP, tied weights across
pipeline stages, and experts sharded over meshes of their own.

Wrong guess: that the message was too small to matter. As JSON, planning took 2.1 s for the 70B
model, more than writing (330dbe2). With the sums in an array, and alike tensors described once, it takes 0.14 s (4e5193f).

If only some copies are alike, as experts with replicas are, every rank stores its own. That wastes
storage, but listing the variants would grow with the job.

## Rot

One rule, by size. Up to 1 GiB, a fraction of a second's hashing, nothing has changed. Above it only
the manifest is hashed outside the job, and it holds the sum of the files' digests.

A rank could report rot through its spool. But then the job must wait for the agent, the judge and the
ledger before it asks again, and the service may be down. A file in the checkpoint's folder is seen at
once by `resume`, reaches the ledger by the way that a missing file does, and an operator can undo it.

A host that misreads could condemn one checkpoint after another. So a second host must see damage too,
and an error of the storage marks nothing.

What we gave up: rot in a large checkpoint is found at the restart, and not before. Ranks could scrub
the pinned checkpoint beside training. That is not built.

## Not in the background

Reading back takes 0.64 s of the 2 s allowed, most of it `torch.load`'s fixed cost for 2,900 small
tensors. In a thread that Python would compete with the step, the side channel would need a second sequence of
meetings, and a crash would lose the newest certificate. We left it. On slow storage it is the first thing to change.
Deleting an old checkpoint's thousands of files did move to a thread.

## What would break at 100,000

- `.metadata` would list every row of every weight as a chunk of its own, tens of millions for this model. Ranks would not
  notice, but plain PyTorch could hardly read it, and one file would take 100,000 writers.
- 100,000 files in one folder, all created at once, strain a metadata server. One file for each host would do.
- Rank 0 writes every scalar, such as each weight's step count, so at a restart all ranks read its file.
- Under DDP a restart opens as many files as there are ranks or tensors, whichever is fewer.
