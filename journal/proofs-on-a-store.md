# Proofs and looking back on an object store

## The problem

Proofs and looking back used four things that a store lacks: appending, renaming, file locks and mounts. Commit c442906a refused to look back there at all.

## Step logs

They needed no new design. A rank keeps its entries in memory, and writes them whole with each checkpoint, and above 64 ranks a block shares one file. So a step takes no request, and a save on 4,096 ranks takes 64.
A pack is now built in memory, written whole, and read back before its loose files go.

Only "no such object" or a wrong digest makes a log lost, which lets a peer's stand in. Any other failure refuses the proof.
The check of a verifier's number of ranks passed over a log that it could not read, and left it to the next read to object. On a store that read may succeed, so the check now refuses by itself.

## The replay log

| option | outcome |
|---|---|
| One object for each rank and step | Not built. A 70B run would make about 700 writes a second, and a replayer 4,096 reads for each step |
| One object for each rank and stretch of 32 steps | Not built. A crash would lose the newest steps, which a look back needs first |
| Off, until the user names a disk | Not built. Recovery would then repeat all doubtful steps by default |
| **On the disk of each host's spool, with a copy on the next host's** | Chosen. That disk is the host's own, and outlives a job. Only the servers' addresses are on the store |

Nobody has chosen that place, so nobody would empty it, and each run could take a tenth of what is left. A job therefore deletes its hosts' logs of other runs that have been silent for two weeks. Such a run can still repeat its doubtful steps.

Rank 0 waits only for the first try at an attempt's note in `logged/`. Later tries are made on a thread, since a store takes a minute to fail.

## The replayers' board

Both kinds of storage now have the same protocol.

| before | now |
|---|---|
| Take a task by renaming it | Create `taken/NAME` only if it is new, then delete the task. A write whose reply was lost knows itself by its nonce |
| Append each result | Write the file again with one more line, for up to 64 lines. The command still reads only what is new. An object for each result would make it list 20,000 |

A team met in a `FileStore`, which locks a file. On a store it meets in its launcher's own store.
Our first plan was a server in each team's first member, with its address on the board. That member cannot tell which of its addresses the others reach.

## Keeping a verifier from changing the store

| option | outcome |
|---|---|
| Patch s3fs (c442906a) | It misses boto3, and a child process |
| A proxy on loopback that signs requests again, and keeps writes in memory | Not built. It would be a second S3 server, and a client with its own endpoint goes round it |
| Credentials with a session policy | Not built. Few stores besides AWS have those, and a refused write ends a script that only logs |
| **Answer in botocore every request that is no GET or HEAD, unless it is for the proof's folder or the board** | Chosen. The same rule covers the audit, boto3 and s3fs, in each Python that starts in a view |

What is dropped cannot be read back, and old checkpoints cannot be hidden from a script that resumes by itself. Such a proof is refused.
A client without botocore is not stopped, which is a known issue. The test of a whole incident checks that a verifier's workers write only in their proof's folder, so a bucket's policy can close that gap.
