# An independent review of one record of the truth

It read [the switch to facts](facts-and-standing.md#the-switch-over) and [the restart without the service](restart-without-the-service.md), listed promises 117 to 136, and added three stories to their check.

## Reproduced, and mended

| what happened | cause | mend |
|---|---|---|
| A job went back past a disputed checkpoint and crashed before its next save. With the service away, it got the disputed one | The folder did not say where the last start had resumed | `launches/newest` does. Of the earlier saves, only that one will do |
| A checkpoint of 1 GiB that was written over was recommended in a fresh answer, even after `Sweep`, and again after the node's restart. A run's own service restarts for each command | A sweep waits 0.3 s for a hash, and an unfinished one counted as a pass | The answer is stale meanwhile, as it used to be. A certificate that the node has just seen come still stands in for its first hash |
| A job that could not go on alone, such as one in doubt or in an older release's folder, was refused after 3 s of an outage. It used to wait 30 s | `--if-away` ignored `--timeout` | It waits |
| With the service away, `supervise` started the job again on a convicted host, if that had done none of the newest checkpoint's steps | It kept the last hosts unchecked | It waits for the service |
| A DDP loop with two backward passes a step and a bucket under 32 KiB could never clear step 1, so `supervise` exited with 1 after any naming | DDP rebuilds its buckets between those passes. The replayer's first pass took the logged sums of the second | All sums of such a step are left unknown. Our first guess, that the log lacked its form, was wrong |

## Changed fault tests

- The bound on a run's launches had gone with its test, so one host could have grown every node's memory. Both are back. Past 16,384, a launch counts as part of its neighbour.
- The test that no doubt depends on batches had lost a seed and its evicted checkpoints. Both are back. It passed once with the old numbers of questions, in 78 s. It asks fewer, since no answer carries anything over.
- The others are as strict, or went with code that is gone.

## Read, and not reproduced

- Until a node's first look has been through a checkpoint's list of files, that checkpoint counts as usable. `resume` looks for itself, but `status` does not.
- After ten idle minutes, the first answer to a caller that skips `Sweep` rests on a look of any age, and is not marked.
- A restart without the service reads no origin's folder, so it misses a doubt that is noted there. The service applies it later.
- An exact job that `supervise` restarts alone does not know that, and its retention goes by the last feedback.
- A hostile history costs seconds for each question that follows a change, under the run's lock.

We found no way to lose an inherited chip in a failover. A copied or moved folder is refused a restart without the service.

Two of these were reproduced later, and mended. A restart without the service now reads the folders of the runs that it descends from, and one that is out of reach is left to the service.
After ten idle minutes, answers about where to resume are stale until the next look. To wait for that look would have tied an answer to storage.
