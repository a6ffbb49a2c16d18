# The whole story at 4,096 ranks and beyond

## The questions

[Two earlier runs](where-the-time-goes.md) of 4,096 ranks had no replay log, and their restarts accepted a doubtful checkpoint. One machine has no shared storage to queue at, so these need a cluster:

1. At 512 ranks on 16 machines: does a look back work at all on real shared storage, and what does a replayer pay to read every rank's log there?
2. At 4,096 ranks: does the whole story hold with the log on? Does the audit add at most 5 s to a restart, and does its first step cost at most three steps?
3. How far does it go toward 16,384 ranks, and what stops it?

## 512 ranks, before any change

It works: the chip was named in its step, a spare cleared its 22 steps, and the restart accepted no doubt and ended on the unaudited weights. This is one run, of 5343fdd9, on 16 machines of 8 cores and MooseFS (`ranks-512-before.jsonl`).
The job is now DDP, since a log needs that. Its hook sums in stages of eight ranks. The audit refuses hooks that it does not know, so the benchmark adds this one to the list.
The limits are as in the earlier runs. Counts are those of the median rank.

| phase | seconds | limit | collectives | rounds of the tree | store calls | file operations | the longest waits |
|---|---|---|---|---|---|---|---|
| Unaudited step | 0.63 | 0.02 | 3 | | | | |
| Quiet step | 0.95 | 0.02 | 6 | 1 | 0 | 1 | 0.11 for the checksums' sum, 0.08 for the tally |
| Sampled step | 4.3 | 0.05 | 27 | 12 | 0 | 3 | 1.7 for known sums |
| Restart | 30.6 | 0.06 | 0 | 46 | 14 | 90 | About 12 behind ranks that make folders and read the same small files; 3.4 for two of rank 0's commands |
| Its first step | 23.3 | 0.05 | 59 | 36 | 0 | 15 | 9.7 for known sums and plans, 3 for notes of the batch |
| Look back, 22 steps | 209 | | | | | | It opens each rank's log in turn for each step, at 13 ms each |

No count of the median rank's grew from 12 ranks to 512, but for the collectives, which follow the job's stages. A replayer's reads grow with the job, and would take half an hour at 4,096 ranks.

## The changes

We did not time each change by itself on a cluster. Each has a count of its own, from the benchmark at 12 ranks, where a sum has two stages. Each also has a wait of its own in the cluster's record.
The seconds before are from [the first run of 4,096 ranks](where-the-time-goes.md), which had other machines, no log and twice as many sums, so they compare only roughly.

| change | its count | its wait at 4,096 ranks, before and after |
|---|---|---|
| Checksums go beside the sum that was a group's last in the step before | The same collectives; none follows the gradient | 0.35 s in every step; none seen |
| A rank looks before it makes a folder, and reads the key once | 124 file operations in a restart; 63 | 5.3 to 5.8 s; about 2 |
| A rank asks the store about all of its neighbours at once | 90 calls on an inner rank; 20 | 5.0 s; 2.7 |
| What rank 0 sees takes one round, and one barrier is gone | 47 rounds in a restart; 40 | Not told apart |
| Rank 0 keeps the notes of batches | 15 file operations in a first step; 7 | 2.4 s; 1.0 |
| Plans are learned in fewer rounds | 10 rounds; 5 | Not told apart |
| DDP's first step is not run twice if its buckets were restored | 34 collectives; 28, and 3 rounds and one pass fewer | Not told apart |
| Short known sums and trials start together | The same collectives | 5.1 s in a sample; 2.0. About 13 in a first step; 8.5 |
| A replayer reads 64 ranks' logs at once, and ahead | | 19 ms for each rank and step at 512 ranks; 1.2 at 4,096 |
| After a restart a sum is tried once, if that gives the bits in the step log | 28 collectives; 23. With four stages, 20 fewer | It came after that run; see 16,384 ranks |

**Checksums cannot ride in the tally,** as we had meant. They are 16 bytes for each 4 kB of a gradient, and belong to one group. To send them earlier costs nothing, and a wrong guess of the last sum costs one more small all-reduce.

**A wrong guess:** we expected twelve sums at once to take as long as one. They took as long as eight, probably since the tunnels limit packets and not round trips. So only fewer sums help, which led to the last change.

**We keep no plan on trust.** To skip the trials on the same hosts would miss a link or a library that has changed, and most restarts replace a host anyway. One trial that matches bit for bit is sound on any hosts.
For the same reason the first step is still sampled. So with a real model it costs two passes, where DDP's cost three.

From here on the benchmark hides its hook, so that the audit treats the job as plain DDP. A job with a hook or with `gradient_as_bucket_view` still runs its first step twice.

## 4,096 ranks, whole

The chip was named in its step, a spare cleared its 22 steps, and the restart accepted no doubt and ended on the unaudited weights. This is one run, of 2396346a, as 512 hosts on 128 machines of 8 cores (`ranks-whole.jsonl`).

| phase | seconds | limit | the two earlier runs | collectives | rounds | the longest waits |
|---|---|---|---|---|---|---|
| Unaudited step | 1.5 | 0.02 | 2.4, 3.8 | 4 | | |
| Quiet step | 2.7 | 0.02 | 3.6, 4.9 | 8 | 1 | 0.8 for the tally, which waits for the slowest sum |
| Sampled step | 10.3 | 0.05 | 15.9, 20.2 | 36 | 14 | 3.6 for tallies, 2.0 for known sums |
| Checkpoint, as training sees it | 1.6 | 0.11 | 13.0, 16.5 | 0 | 9 | It is now written in the background |
| Start, with checkpoint 0 | 32.5 | 0.11 | 36.1, 44.1 | 0 | 48 | 12 for that checkpoint |
| Faulty step, inquest and rescue | 22.6 | 0.21 | 22.1, 29.7 | 8 | 45 | 7.9 for the save before |
| Look back, 22 steps, one replayer | 107 | | | | | |
| **Restart** | **22.7** | 0.09 | 37.8, 35.5 | 0 | 40 | 4.3 for four of rank 0's commands, 4.8 on the storage, 2.7 in the store, and about 7 in rounds |
| **Its first step** | **24.3** | 0.05 | 41.4, 54.7 | 66 | 25 | 8.5 for trials and known sums |

The verdict came 5.3 s after the flip. **Both limits are missed:** the audit adds 22 s to a restart and not 5, and its first step costs nine quiet steps and not three.
A quiet step has fewer sums than in the earlier runs, and is 1.8 times the unaudited one, where it was 1.3 to 1.5. The unaudited job never waits for its slowest rank, and the log is on.

## 16,384 ranks, whole

The same story held, in a shorter run: a checkpoint at step 5, a flip in step 7, a look back at 6 steps, and a restart that ended on the unaudited weights at step 9.
This is one run, of b58503d0, as 2,048 hosts on the same number of machines, so sixteen ranks shared a core (`ranks-16384.jsonl`). We tried nothing larger.

| phase | seconds | collectives | rounds | file operations | the longest waits |
|---|---|---|---|---|---|
| Unaudited step | 2.9 | 5 | | | |
| Quiet step | 9.1 | 10 | 2 | 4 | Only two were run. In the one shown, 4.2 while rank 0 noted the batches |
| Sampled step | 21.9 | 45 | 11 | 10 | |
| Checkpoint, as training sees it | 2.6 | 0 | 8 | 0 | |
| Start, with checkpoint 0 | 89 | 0 | 48 | 35 | |
| Its first step | 46 | 77 | 23 | 4 | 10.2 for trials and known sums |
| Faulty step, inquest and rescue | 89 | 10 | 37 | 13 | 28 for the save before |
| Look back, 6 steps, one replayer | 436 | | | | It had used 169 s of processor time after 330 s |
| Restart | 88 | 0 | 40 | 46 | 10.5 in the store, 9.8 for `resume`, 6.5 for the roster |
| Its first step | 32 | 57 | 25 | 6 | 3.2 for trials and known sums, now that the log has the plans |

The verdict came 12.5 s after the flip. A rank's rounds and store calls are those of 12 ranks. But the store and the storage serve all ranks, so a restart took four times as long as at 4,096. A rank's bytes grew as much, with the roster.

**The storage was the wall.** The restart's second step took 68 s, of which 50 were rank 0's one synced note of a passed sample. All ranks had just begun their log files, which is our guess at the cause.
When the job had been over for 10 s, 427 records were still in the spools, though the last checkpoint had its certificate. We did not see how long they took.

In none of these runs did a host run `doctor` as it started, since the library was not installed as a package there. Nor did any machine fail.

## What is left

- A round costs 0.12 to 0.3 s here, so a restart's 40 miss its limit by themselves. Most are refusals that almost never fire. They could share a few rounds.
- Training waits while rank 0 writes small notes: of a passed sample, of the batches and of DDP's buckets. They belong on a thread.
- Rank 0 runs six commands in turn. One question to the service could answer them all.
- A replayer still opens every rank's log. Ranks could log in blocks.
- Each host's first rank lists `attempts/` at a start, and rank 0 reads every launch's chips at a conviction. Both grow with the run's history.

## Lost ranks

`make lost-ranks` kills, pauses and freezes rank 0, an inner rank and a leaf in nine phases. In 60 more stories the job loses a rank, names a chip, and loses a replayer in its look back, which must find an unseen error or clear the steps.
It found no wrong answer. It did find faults in itself: it had struck no restart, as it named a function that was gone. And once saves went to the background, a kill could beat one, so that a restart's sample caught the error that was meant to be unseen.
