# Checkpoints on an object store

[The storage interface](object-stores.md) has no rename, and no file with several writers. Each request takes tens of milliseconds, and S3 promises 5,500 a second under one prefix.

## Reading back

A first design, c442906a, ran the disk's code on small cached blocks. `torch.load` goes to a tensor's end, then to its start, and then through it, and a file was read once to hash it and again for its fingerprints. That predicted 3.3 million requests for a 70B model on 4,096 ranks.

| option | outcome |
|---|---|
| Two passes, in pieces of 8 MiB | Twice the limit, and more for a tensor that is larger than the cache |
| Hash whatever `torch.load` reads | Not built. The order of its reads is PyTorch's affair |
| Copy each tensor's bytes into memory, on a disk too | Not built. New pages cost 0.67 s for each GB, and a disk has its page cache |
| **One pass, tensor by tensor. From a store, each is first copied into memory** | Chosen. A file of 70 MB takes 11 requests: nine pieces, its size, and its last piece once more for the index |

So tensors are now unpickled before their file's hash is known. Only tensors can be, and any error there is dropped: the hash says whether it was damage, and a tensor that did not match is read twice more.

A framework's files are read four times: by their own rank and another, and by two that hash them. For TorchTitan a reader first lists the entries that it needs, and fetches neighbours together, up to 64 MiB. The hashes take 32 MiB at a time. That is 0.75 requests for each 8 MiB. A file of 87 MB with 200 tensors took 14 requests, or 19 if it also held the entries that all ranks share. One request for each tensor would be over 400.

That reader used to load all entries that are no tensors, and TorchTitan has some for each rank. So the work grew with the square of the ranks, on a disk too. It now loads only what it compares.

## `.metadata`

| option | outcome |
|---|---|
| Each block of ranks uploads a part | Not built. A part has at least 5 MiB, so slots would need padding, and the bytes would differ from a disk's |
| **Rank 0 fetches the blocks in turn, and streams them** | Chosen. It runs beside training, and holds a few pieces at a time |

Each reader asks for its own slot with one request. The last asks for one byte more, in place of the file's size.

## Moving a checkpoint aside

| option | outcome |
|---|---|
| Copy, and let the framework overwrite the original | Rejected. A kill would leave two steps' files under the old `.metadata`, which a job without the audit loads |
| Rank 0 copies one file after another, as in c442906a | 33,000 serial requests at 4,096 ranks |
| **Each rank has the store copy its share, 32 at once, and then deletes it** | Chosen. The copy gets its manifest last, and the original loses its own first |

A copy that is cut short looks like a checkpoint without a manifest, and the one that a run began from may have none. So a mark lies beside a copy until it is whole.
A save that gets no grade may not use collectives. There rank 0 moves the files, and the others wait for its mark.

## What went wrong

- The first draft read a framework's URL as leniently as a person's. But Lightning takes `Path("s3://b/x")` for a local folder, and s3fs keeps a doubled slash. The audit would have looked elsewhere, so those are refused.
- The first tests of the count failed, because the service also reads a small checkpoint. They now count the ranks' requests.

## What is left

- No real S3 has been tried, and no more than three ranks.
- Every Lightning rank compares its weights with the one file, and so downloads all of it. The limit on requests holds for each rank, and not for the job.
- At each save of a loop, all ranks ask for parts of the one `.metadata`. At 4,096 ranks that is under a second of what S3 promises.
- Every rank of a framework reads all of `.metadata` twice, and replicas each read what they share.
- The audit still adds more than a tenth to a save's stall. See [saving in the background](saving-in-the-background.md).
