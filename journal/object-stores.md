# A run on an object store

## The problem

Large runs keep checkpoints on S3, and many clusters have no shared file system. Every URL was refused.
About seventy Python modules used the run's folder or a checkpoint as a `Path`.

## The interface

| option | outcome |
|---|---|
| A local folder, mirrored | Not built. Hosts must see each other's writes at once, and a mirror is a second truth |
| A URL type with `Path`'s methods, on s3fs (commit c442906a) | Built, and never landed. Its failed reads were no `OSError`, and escaped about 110 handlers. One throttled HEAD ended the job. A read-back of a 70B model took 3.3 million requests |
| One opaque class for both kinds of place | Not built. `Audit` and `RunFolder` return paths, which scripts and most tests use as such |
| **`Place = Path \| Url`, and a `Storage` of ten operations behind the functions of `record/files.py`** | Chosen |

A `Url` only names things. So once the folder's type was `Place`, mypy listed each use that went round the interface: 119 errors in 31 modules.
A job on a file system makes the same calls as before, and imports no client.

Every failure is an `OSError`, and only "no such file" is absence. The folder's code already told the two apart for NFS, so its handlers serve a store too.

| on a file system | on a store |
|---|---|
| Rename a draft | One PUT, or an upload in parts |
| Link, to make a key or an attempt once | `If-None-Match`, with a nonce in the metadata. After a 412 the writer reads the nonce, since its own first try may have got through |
| Rename a note | Write the new one, then delete the old, on both |
| Touch notes against a purge | Nothing |
| The run's own service, and the second spool | Refused, and absent |

The condition is probed once in each process that needs it, on a scratch name. The earlier code probed by writing the real name twice, which on a bad store replaced the secret and then deleted it.

## Retries

The client is botocore, so that Python and Go read the same settings. Its retries are off. They draw on a quota that runs out when all requests fail at once, and do not cover a body that is cut short.
Ours use full jitter from 50 ms to 8 s, for 60 s, from a generator of their own: the job's `random` must not advance.

A minute for each note would take a job past its deadline in an outage. So after one request has given up, the next ones get 0.5 s of retries and 2 s of silence, until the store answers.
Every two minutes one waits the full 20 s for a reply, or a store that is merely slow would stay shut out.

At first that state ended after a minute without a failure, which is how long a rank waits while another finds the outage. A job of three ranks then did not get through eight steps of an outage in 180 s.
With ten minutes, and with the 0.5 s in place of 2 s, its longest pause was 67 s if the store answered 503, and 168 s if it hung. It had a sample in each step, and a save in every fourth.
The two changes were not timed apart.

## Pieces

Objects move in pieces of 8 MiB. These are MiB/s for 256 MiB, in three runs, with SeaweedFS on loopback and a load of 48 on 32 cores:

| pieces at once | write | read |
|---|---|---|
| 1 | 73, 79, 73 | 414, 323, 381 |
| **4** | 224, 218, 225 | 879, 647, 1,015 |
| 8 | 340, 284, 361 | 740, 560, 790 |

Four hold 64 MiB for each open file, and a host has eight ranks at work. A save takes rank 0 about 65 requests with pruning, and other ranks 5 to 7. A note takes 8 ms, and the first request 0.12 s. No real S3 has been tried.

## What the tests found

- A proxy's bare 404 read as "no such file", and its bare 200 as a finished write or copy. Now a reply counts only with what the store itself would send.
- Failing each request of a pruning in turn showed [a bug that file systems had too](bugs/one-failed-read-deletes-the-spare-checkpoint.md).
- A pruning's first listing was outside its handler, so an outage ended the job at its next save.
- A restart takes about 270 requests, with those of the node. Each was failed in turn, with no retry. The job then resumed from the right step, or was refused, and no checkpoint was marked.
- An independent review gave a URL with a backslash. SeaweedFS kept that as a slash and listed nothing, so every restart began at step 0. Such a URL is now refused, and the probe also lists its scratch object.
- SeaweedFS goes on listing an emptied folder, so deleting a folder also deletes its marks.
- SeaweedFS takes no write in its first 15 s. Making it grow one volume in place of seven did not help. So all of a session's processes share one server.

## Left open

A copy of a folder whose original lies in a bucket that the job has no access to counts as moved, as it does if the original is another user's or is not mounted. Otherwise a folder that was downloaded could never be used.

A write that timed out may still arrive after a later write of the same note. Most notes are written once, under a name of their own. `convicted` and its like are not, and only the service would then know the newer entry.
