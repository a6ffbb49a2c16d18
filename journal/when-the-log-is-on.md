# When the replay log is on

**The problem.** The first log timed itself for eight steps, and stayed on if it took under 1% or 20 ms. In a trial as a user, a 3M-weight Llama had it off in two runs. In a third it was on, and off after a restart.
The user first heard of that after the naming.

| option | why |
|---|---|
| Timing, as before | No. It is noise near the limit, and each start chose again |
| On in every supervised job | No. The small job below would pay a tenth of every step, to save one repeat of its steps after a rare naming |
| A floor, such as 20 ms | No. Under a floor the share can be anything |
| **Bytes against arithmetic, at fixed rates, once for a run** | Chosen. The limit is 3% of the products' time, and a quarter of a core beside a GPU |

The arithmetic is known only after the first gradient, and that step must be in the log. So the first step is recorded, but its weights are copied only once the choice is made. A job whose log stays off never holds that copy.

## The forecast against a measurement

A model of 3.1M float32 weights under FSDP2, on three CPU ranks of a busy machine. Rank 0's processor time for a step, over ten steps, with the log off and on by turns:

| rows a rank | off, ms | on, ms | forecast | bytes a step | forecast |
|---|---|---|---|---|---|
| 128 | 167, 181, 172 | 182, 203, 188 | 51% | 8.8 MB | 8.7 MB |
| 2,048 | 639, 631, 596 | 664, 614, 631 | 5.4% | 19.8 MB | 20.5 MB |

The size is right to 4%. The forecast's 25 ms is near the 15 to 22 ms that were added at 128 rows. Its share is five times too high there, since products are only a part of such a step. So it errs towards off. At 2,048 rows the noise hides the cost.

For 70B weights on 4,096 GPUs it gives 1.2% with 8,192 tokens a rank, and twice that with 4,096. Nearly all of that is a pass over the gradients, which it charges in full even where [the sums' checksums share it](the-logs-pass-and-the-heap.md). Nothing was measured on a GPU.

## What is pruned

Age and space used to prune the oldest file, which after a naming is one that the look back needs. The job cannot tell when a doubt ends, so the service's feedback now lists the steps to replay.
Those files stay, within a second tenth of the free space. Until it has heard from the service, for up to ten minutes, a job keeps all earlier launches' files.

## The log's thresholds, in 0.4.0

Unless a replica on another host makes the same update, it also records the update's operators and its shard of the summed gradient.
If those come to over 1 GB a step, and a rank's share of the state is small, a rank on another host replays each update at once. The log then keeps only its verdict.

A run decides after its first gradient, from sizes alone, and prints its choice. The log is on if it would add at most 3% to a step and, beside a GPU, take at most a quarter of a host core.
That takes a few thousand tokens on each rank in a step, enough ranks to share the weights, and a step of about 3 ms for each tensor of them. Without a log, `supervise` repeats the doubtful steps after a naming.

For a 70B model on 4,096 ranks the prediction is 1.4% of a step, and 31 GB a step, or up to 5 GB/s. Each rank also sends 75 MB a step to its neighbour, whose GPU holds about 0.5 GB for that. No GPU has written a log yet.

A replayer runs your script alone, so the log also has what the set-up got from other ranks, such as a broadcast seed.
That covers the blocking collectives of `torch.distributed`, from the import of `replayaudit.torch` to the first micro-batch. It keeps up to 1 MiB of objects or 64 KiB of tensors from each call, and 256 KiB in all once packed.
