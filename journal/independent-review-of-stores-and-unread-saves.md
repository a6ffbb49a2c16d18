# An independent review of object stores, unread saves and old step logs

It looked for lost data and wrong certificates. The store was SeaweedFS on loopback, behind the tests' proxy.

## Found

Each was reproduced, and has a test in `tests/torch/test_store_outages.py`.

| what the store refused | what happened | now |
|---|---|---|
| The listing of `trails` | `resume` gave step 0, though the folder had later work | It gives nothing |
| A dissent that a killed `verify` had left in its proof's folder | `resume` gave the checkpoint that this withdraws | It gives nothing unproved |
| The newest save, while the service was away | The job was sent back to an older one | It waits for the service |
| A batch note | A restart skipped its check of the position in the data | The job fails |
| All reads of a framework's finished save | The job ended, against the manual | That save is tainted, and training goes on |
| All requests during one save | Its step log was dropped, so no later checkpoint could be proved | The log waits in memory, and is written with the next. So it is after a full disk |
| Only a step log | The checkpoint is certified without it. If the job ends before its next save, the log is lost | Open. Tainting that save would keep the run provable, but cost a sound checkpoint, even a rescue |

A test of kills at three points of the first certificate had been changed to delete the notes in `unread/`.
So none covered a restart that finds both a manifest and those notes, and succeeds. It now runs both ways.

## Held

- An unread save with an earlier step's files is refused. One whose chip another run has since named is doubtful.
- Pruning was ended at each of its 77 calls that delete, rename or sync. Every rank could still read all logs, also after a second pruning.
- A run on the store with 17 checkpoints, enough for a pack, was proved from step 0.
- Deleting `step-1` spares `step-10`, `step-1-verified` and `step-1.audit`. Retention keeps the pinned checkpoints.
- Three processes that begin at once get one secret, and attempts of their own.
- A job that samples every step trains through an outage.
- In a command, a URL with a trailing or doubled slash is the same run. Spaces, `S3://` and `s3:/` are refused.

## Leads, not reproduced

- An unread save's notes have its files' sizes, but no digests. A change that keeps the size, in bytes that no rank compares, would be certified.
- A summary takes any difference of one rank alone for a computed value. A wrong fingerprint of a received value, which a whole log forgives, would then be a dissent.
- On a store, `discard` deletes only a proof's folder that is finished. One that finishes just after `Prune` has seen it unfinished would be deleted.
- The training thread writes batch notes and those of samples. A store that hangs then stops training before the next save is due.
