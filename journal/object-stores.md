# A run on an object store

## The problem

Large runs keep checkpoints on S3, and many clusters have no shared file system. Every URL was
refused. About forty Python modules and twenty Go files touched the run's folder or a checkpoint.

| option | outcome |
|---|---|
| Keep a local folder, and mirror it | Not built. Hosts must see each other's writes at once, and a mirror is a second truth |
| A storage object that every caller is given | Not built. It changes each signature, for the same calls that `Path` has |
| `universal_pathlib` | Not tried. The rule below needs control of every method's errors |
| **A small path type on fsspec and s3fs, and a Go package on minio-go** | Chosen. Local folders keep their code and their bytes, so old ones open as before |

The type is no `os.PathLike`. A forgotten `open` or `shutil` therefore raises, and does not write into
a local folder named `s3:`. Other schemes stay refused, since the commands could not read them.

## A failed read is no OSError

The folder's code takes an `OSError` for a missing or damaged file in dozens of places. On a store,
one 503 would have read as "no chip is convicted", or as "these weights were never audited". So a
failed read has an error of its own, which ends the job unless a place has chosen to catch it: the
read-back, pruning, and an inquest, which then doubts all earlier launches. A failed write is an
`OSError`, like a full disk.

A test that takes the store down before a fault found two reads that still kept a chip from being named
or the job from stopping in order. `torch.load` also turns a failed read into "this file is damaged",
which could have made its writer a suspect, so a download raises its own error again as it is left.

## In place of rename, append and lock

| on a disk | on a store |
|---|---|
| Rename a draft | One `PUT` |
| Link, to create a key or an attempt once | `If-None-Match`. It is sent a second time, and must then fail, since old stores ignore it |
| Ranks write slots of `.metadata` | They pass them to one writer, in the background |
| Move a checkpoint aside | Copy with the manifest last, then delete with the manifest first |
| Lock a proof's folder | None. An unfinished one is never deleted |
| A verifier's overlay | Its script's writes through s3fs are dropped |
| The ledger, the replay log and its boards | Refused |

## Figures

On loopback and busy cores, one rank uploaded 200 MiB in 2.4 s and read it in 1.0 s. Parts go up one
at a time, and come down eight at once. No real S3 has been tried.

SeaweedFS 4.18 now and then answers 500 under load, and names sockets in `/tmp` after its ports. So the
tests' proxy retries the server's own failures, and each server reserves its ports for the whole machine.
