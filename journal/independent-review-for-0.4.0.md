# An independent review for 0.4.0

A reviewer who wrote none of the code looked for losses and wrong answers in what landed after commit 9e0bf51e.
It had about half an hour on a busy machine, so it read the code, and ran what the reading made it suspect.
The store was SeaweedFS on loopback, behind the tests' proxy. Nothing ran on a GPU, or on a real S3.

## Found

| | what happened | cause | state when the review ended |
|---|---|---|---|
| 1 | A job that left its loop on a signal, more often than it saved, ran the same three steps at each start. A run that had stopped early was loaded again with the weights of step 0 | A restart passed over a turn that was left | Mended, and tried again |
| | The manual's loop over `zip` could not get more epochs. There was no fallback from the checkpoint before, and its clean copy did not count. The path that `resume` printed still trained on from a cut turn, with no warning | The same rule | Mended. A job with something that changes only now and then is refused, with a way on |
| 2 | With a backslash in the URL, every restart began at step 0 | SeaweedFS stores it as a slash, so reads worked and listings were empty | Mended: it is refused |
| 3 | Tainted weights gave an heir `screened` checkpoints, if it had no keys, stale keys or no S3 client | Each was a `PermissionError`, and passed for another user's folder | Mended, and tried again |
| 4 | On a CPU, one `numpy()` of the set-up's data let a look back clear a wrong batch | That storage can no longer be resized, which is the sign of the host's memory | Open |
| 5 | TorchTitan lost its rescue if the asynchronous save before it had failed | The rescue's save raised that one's error | Mended, and tried again |
| 6 | A named pipe or a socket counted among a checkpoint's files | The new listing has no test for a regular file | Mended, and tried again |
| 7 | With `zip(loader, steps)` and a stateful loader, a restart after `finish` at the top of the body skipped a batch. One from a periodic checkpoint was refused | `zip` draws the next batch before the step is saved | Mended, and tried again: that restart is refused, with a way on |

## Held

- **A loop under load.** In each of three runs, a rank was killed in six starts and the node in seven. The store spoiled 7% of the requests, and held some writes until the client had sent them again. A client asked `resume` throughout.
  Over 52,000 requests and 335 answers, no offer went back, no start was older than an earlier offer, and nobody was suspected. Each start and end had the fault-free weights. The kills came early, so in one run no save after step 0 outlived one.
  The same test passed again after all those fixes but the seventh, over 31,000 requests and 234 answers.
- **Lightning with one name for all saves.** The store refused the write, or every request from the move or the read-back on. With an alarm, a copy took 12 s on a bucket that the node could not read, or a delete arrived after its retry. Each restart ended on the fault-free weights.
- **TorchTitan.** One shard was refused, or every request from the metadata on, or s3fs's listings at a restart. The last good checkpoint stayed on offer. An alarm during a slow upload got its rescue.
- **Prefixes.** A copied or moved one was refused with a way on, and training in the copy left the original alone. A deleted one began anew. One that was deleted under a job was not restarted from step 0. A node without the bucket offered no deleted checkpoint to a client that could look.
- **Names.** 24 other odd characters were listed rightly. Of 35 spellings of a URL, Go and Python never took one for two different places, though either refuses some that the other takes. A line's end or a space after it is refused.
- **The set-up's data** kept the doubt through shared memory, `deepcopy`, a pickle, DLPack, and `numpy()` within the loop.

## Only read

Nothing was found in the repair that answers an earlier case, the one function that decides on a checkpoint, paged listings, or a verifier's guard against writes. A full disk was not tried. These were reasoned, and not shown:

- A job tells its folder from a new one by the inode's number, which a file system may use again. Here it did not.
- A file that is overwritten at the same size, within the second of its manifest, passes for the audited one when a moved checkpoint is pruned.
- If the write of a move's mark arrives after the move has ended, the copy of a run's origin counts as unfinished, and a later move may replace it.

## A second review

Another reviewer followed the README and the tutorial in a fresh clone, and all did as they say. It also checked the fault tests that had been changed.

| find | state |
|---|---|
| A rate that had changed by hand before a restart was forgotten by the rule for left turns | Mended: the rule compares with the settings that the script made |
| A rare change within an object that changes in every turn is not seen | Open, with an expected failure |
| During a store's outage a node reported its checkpoints as lost, which would have paged. A test had found that, and had been weakened | Mended, and the test demands it |
| The window of a simulated outage's test had been widened for no reason | Put back |
| After any failed request, the client allowed the next only 2 s, so tests could fail under load | Mended: only silence hurries it |
| An agent's notes from an earlier service hide a restore of the present one | Open. The README's line covers it |

## The promises

A third reviewer ran `make check-promises` with seed 82188, before those fixes: 65 jobs and 48,073 answers, with no loss or wrong answer. One node did not serve within 90 s. Another story's four-minute cut had left polling threads, which starved the check's own proxy: all services' median answer rose from 0.03 to 14 s, and fell as the cut healed. Those threads now sleep, and no limit changed.
