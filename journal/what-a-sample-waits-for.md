# What a sample and a first step wait for

**The problem.** At 4,096 ranks and steps of 6 s, 11fc7396 took 19 to 27 s for a restart's first step, 16.5 to 21 s for a sampled step, and about 10 s for the step after either. A quiet step took 7.4 s.
The second pass is 6 s of that, and is the check itself. The rest was waiting: a round of the tree takes 0.1 to 0.3 s there, and a sum over all ranks about twice that.
We listed every round and collective of one rank, with its caller. Most rounds asked a question whose answer is nearly always no.

## The changes

**1. Questions share the tallies that a sample needs anyway.** A question gets a round of its own only if some rank has answered yes.

| question | now |
|---|---|
| Can the step be undone, and has DDP other buckets? | One field of the gradient's tally. A rank says "unsure" if it would have to rewind to find out |
| Which shift pairs different hosts? | The first step counts that once for all shifts, so a sample picks the same one without asking |
| Which ranks are replicas, and how many? | One round, unless experts or uneven meshes need the old two |
| Have ranks other graphs, or calls on shards? | In the replay's tally. Terms that cancel show that each batch met the same graphs twice |
| Do the claims differ, or what the runs left? | One tally |
| Did a rerun leave a trace, or the gradients change meanwhile? | One tally |
| Are a restart's plans the logged ones? | Two rounds for five. Replicas compare the logged plans in the round that confirms them |
| Is the state finite, and have all witnesses fetched their calls? | In the update's tally. A job that has diverged takes that twice |
| In an inquest that no sample began: what did the sample find? | Not asked |

**2. A sample's replay makes no second sums.** It had twins, checksums and short known sums, and nothing read their results: a sample compares claims.
A claim holds what each sum within a replica gave, bit for bit, and the sums over replicas are thrown away. A sum of a new kind keeps its checks, since its plan is learned from them. So do the replays of an inquest.
A test flips a bit in a replay's sum, and the job stops with the same words and suspects as before.

**3. Fewer jobs run their first step twice.** A DDP with `gradient_as_bucket_view`, a stock hook or `find_unused_parameters` did so after each restart, to get its earlier order of sums. `Trainer` sets the last by default.
But that DDP never changes its buckets, and a pass of zeros restores those of the other two. We had feared that a hook learns from that pass, but the only hooks that are accepted keep no state.
The second run remains for a second network, after a dry run, and for a checkpoint that lacks the order, as an earlier one of a job with a hook does.

## Counts

These are passes, rounds and collectives, from the job in `tests/torch/test_cost_of_samples.py`: three ranks, one group, no replay log, and only these changes on top of 11fc7396. That test guards them.

| job | a restart's first step | its second | sampled step | the step after | quiet step |
|---|---|---|---|---|---|
| DDP | 2, 24, 14 → 2, 14, 11 | 1, 6, 2 → 1, 4, 2 | 2, 11, 9 → 2, 6, 6 | 1, 4, 2 → 1, 2, 2 | 1, 1, 2 |
| With views | 3, 28, 18 → 2, 14, 11 | the same | the same | the same | the same |
| With unused weights | 3, 30, 24 → 2, 16, 13 | 1, 6, 5 → 1, 4, 5 | 2, 11, 15 → 2, 6, 11 | 1, 4, 5 → 1, 2, 5 | 1, 1, 5 |
| With a bfloat16 hook | 3, 30, 17 → 2, 16, 12 | 1, 6, 4 → 1, 4, 4 | 2, 11, 9 → 2, 6, 7 | 1, 4, 4 → 1, 2, 4 | 1, 1, 4 |
| FSDP2 | 2, 25, 12 → 2, 15, 10 | 1, 6, 3 → 1, 4, 3 | 2, 13, 10 → 2, 7, 8 | 1, 4, 3 → 1, 2, 3 | 1, 1, 3 |

Work on starts and notes has since taken three more rounds from each first step. With that, the example for `Trainer` went from 3 passes and 31 rounds to 2 and 14, and Lightning's from 2 and 25 to 2 and 11. We did not count the other adapters.

In `bench/scale`, the first change took a faulty step from 39 rounds to 34. Of those that are left, 11 are the inquest, and most others write the rescue checkpoint and end the job.

## Each change's own gain

The same job slept 1 s in each pass, 0.2 s before each round and 0.3 s before each sum. So these seconds follow from the counts, and are not a network's. The four versions ran by turns, three times each, and each has the changes before it.

| job | version | first step | sampled step | the step after |
|---|---|---|---|---|
| DDP | 11fc7396 | 10.7, 10.7, 10.8 | 7.1, 7.1, 7.2 | 2.5, 2.6, 2.6 |
| | shared rounds | 8.9, 8.7, 8.7 | 6.1, 6.1, 6.1 | 2.2, 2.1, 2.2 |
| | no second sums | 7.8, 7.7, 7.8 | 5.2, 5.2, 5.2 | 2.2, 2.2, 2.2 |
| | no second run | 8.0, 7.9, 7.7 | 5.3, 5.3, 5.1 | 2.3, 2.3, 2.2 |
| With a hook | 11fc7396 | 13.9, 13.9, 13.9 | 7.1, 7.1, 7.1 | 3.2, 3.2, 3.2 |
| | shared rounds | 12.5, 12.2, 12.3 | 6.2, 6.1, 6.1 | 2.9, 2.7, 2.8 |
| | no second sums | 11.7, 11.8, 11.7 | 5.7, 5.5, 5.5 | 2.9, 2.8, 2.9 |
| | no second run | 8.6, 8.6, 8.6 | 5.5, 5.6, 5.5 | 2.8, 2.9, 2.9 |
| FSDP2 | 11fc7396 | 10.4, 10.4, 10.6 | 7.2, 7.3, 7.5 | 2.6, 2.6, 2.8 |
| | shared rounds | 8.4, 8.4, 8.4 | 6.1, 6.0, 6.0 | 2.2, 2.1, 2.2 |
| | no second sums | 7.8, 7.7, 7.9 | 5.4, 5.5, 5.5 | 2.1, 2.2, 2.2 |
| | no second run | 8.2, 7.9, 7.7 | 5.6, 5.7, 5.4 | 2.4, 2.4, 2.2 |

A quiet step took 1.9 s, or 2.5 s with the hook, in every version. The last change does nothing for plain DDP or FSDP2.

## What stands in the way

With a model that takes no time, a first step cannot cost only three quiet steps: it has 11 rounds and 11 collectives where a quiet step has 1 and 2. With steps of 6 s it is two passes, and the limit leaves a third step's time for those.
We built none of the following. The seconds are from the run of 11fc7396 at 4,096 ranks.

| option | would gain | why not |
|---|---|---|
| Count the first step as its window's sample | About half a pass in 200 steps | The next sample would come twice as late, so the stated odds would fall |
| Drop the short known sum of a step that is sampled | About 0.3 s of a sample, a third of all known sums | An alarm can cancel the sample, and a sum of few elements does not try every rank's term |
| Run known sums beside the replay | About as much | A real job's are as large as its gradients, and set its peak memory. It would help only a tiny model |
| Send an update's sampled calls in one message | A wrong guess: their 20 fetches took 0.1 s in all | |
| Let the pass of zeros skip its sum | 0.4 to 1 s of DDP's restart | It means faking a collective in training, and we cannot try that on several GPUs |
| Drop the round that asks whether all ranks can take on a batch | One round | A rank that ran its own batch instead could make other collectives than its peers, and hang the job |
