# What the replay log costs

All figures are from a machine with a load of over 100 on 32 cores.

## Memory

**The problem.** On two CPU ranks the log held four copies of a rank's weights, and [tapes](replaying-updates.md) added its gradients and, in some steps, its whole state.
This is rank 0's peak in MiB over the sound steps of each run, for a Llama of width 2,048 with one layer under FSDP2. Its shard is 104 MiB, and it kept no spare copies. Every fourth tape had the state.

| | peak | added to the mean without a log |
|---|---|---|
| No log | 1,680, 1,715, 1,718, 1,731, 1,744, 1,773 | |
| Before tapes | 2,034, 1,986 | 15 to 18% |
| With tapes | 1,876, 1,945 | 9 to 13%, and 33% in an update with the state. The heap's holes vary by more than these two rows differ |
| The thread reads weights and state where they lie, and keeps no copy for differences | 1,787, 1,798, 1,821 | 3 to 5% |
| Gradients' copies in pages of their own, and sums followed one weight at a time | 1,749, 1,795, 1,844 | 1 to 7% |

In the last row's two worse runs the disk was two steps behind, so copies waited. Its gain is within the noise.

| option | why |
|---|---|
| Keep the last step's weights in a file, for differences | Not built. It writes as much as differences save |
| **On a CPU, write a slice of over 8 MiB as it is** | Chosen. Float32 then takes 32 bits for 19. With its tapes that job's log is 260 MiB a step, where it was 67 |
| Lend the gradients too | No. A kernel that the audit does not see could change them before the thread reads them, and its work would pass for an input |
| Wait for the thread, and never copy | Only in a launch's first step, and only while it makes progress. A slow disk must not hold up training |

A GPU's weights still go as differences, since that copy is in the host's memory.

## The host's time

The job's thread, in ms for a step of a Llama of 80 layers and 723 weights, with fused AdamW. Old and new ran side by side three times, and each figure is the least of five steps.

| part | before | after | change |
|---|---|---|---|
| Looking at the modules, twice | 25 to 35 | 17 to 18 | Numbers that are the very same objects are not named again |
| The rest of a gradient's record, without its last step of writing | 24 to 28 | 18 to 20 | |
| Taping the update | 119 to 126 | 31 to 33 | A tape begins with the last one's description of the state |
| Playing a neighbour's tape, with its arithmetic | 35 to 49 | 36 to 48 | The state stays where it is. No gain could be seen |

The forecast left all of this out. It now counts 25 µs a weight for each of looking, taping and playing, or 54 ms for that model. That is about half of the above, and so **an estimate**:
the old code once took 32 ms for the first two rows on a quieter machine, one look overlaps a GPU's backlog, and a GPU does the arithmetic. It also counts a pass that a sum's checksums share at [the 0.3 that a CPU showed](the-logs-pass-and-the-heap.md).

So 70B weights on 4,096 GPUs get 1.4% with 8,192 tokens a rank, and 2.9% with 4,096, where the limit is 3%. An 8B model's step of 8,192 tokens is too short, and its log is now off at any number of ranks.
The floor is no work for each weight at all, if the step's record were checked as a whole against the last. A neighbour could also play while its device works through the backward pass, given pinned memory. Neither was built.
