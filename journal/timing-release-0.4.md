# Timing release 0.4

**The problem.** The main job cost 7.8%, and the limit is 5%. The update's check took 0.50 s of the 1.25 s added to a step.
[Two measurements disagreed](the-last-passes-and-a-samples-memory.md#later-slices-on-16-threads) on whether longer slices would help.

## Longer slices

The unaudited job and both builds took turns of 0.2 s on 32 idle Zen 3 cores, with no profiler (`pytorch-overhead.jsonl`). The builds differ only in that length.

| added, in % | slices of 2^19 elements | 2^21 |
|---|---|---|
| Time, without samples | 7.4, 8.3, 7.1 | 4.4, 6.5, 5.9 |
| Its worst round of nine | 11.2 | 7.3 |
| Time, with samples | not timed here | 6.0, 8.2, 7.6 |
| Peak memory | 0.2, 0.1, 0.2 | 1.4, 1.6, 1.4 |
| In a sampled step | 9.0, 9.3, 9.3, in earlier runs | 14.1, 14.1, 13.7 |
| While both jobs save | 17 to 26, in earlier runs | 22.8, 24.0, 20.3 |

**We kept the longer slices. They won eight rounds of nine, by 2.0 points on average.** They cost a rank about 70 MB in a sound step, and 250 MB in a sampled one.
A sample took 1.6 steps, where earlier runs had 1.4, which gives 0.2 points back. Nothing changes on up to four threads, or on a GPU.

The published figure falls only from 7.8 to 7.3%, since the shorter slices cost more in these runs than before: 7.6% without samples, against 6.4%. So runs on two machines of one kind differ by over a point.
The longer slices always had the second turn, and the shorter ones the third. We did not swap them.

**Wrong guesses.** We had suspected that the profiler's thread made short slices look slow, but they are slower without it too.
The benchmark of the update alone pointed the wrong way, and we do not know why. Time such a change in the whole job.

**What is left.** A sound step of 15.8 s now grows by 0.9 s, and the limit allows about 0.55 s beside the samples. [The estimated floor](the-last-passes-and-a-samples-memory.md#the-whole-job) for its extra bytes is 0.3 s. We did not profile it again.

## The other jobs

These ran side by side on eight cores each, with four threads a rank, so the slices' length does not touch them. All miss the limit of 8%.

| time added, in % | after 0.4.0.dev2 | 0.4.0.dev3 | 0.4.0, on a busy host | the same, cut short and without samples |
|---|---|---|---|---|
| The small eager Llama | 15.1 | 16.8 | 15.4 | output lost |
| The mixture of experts | 11.3 | 12.6 | 8.4 | 8.5, 17.1, 13.5 in its rounds |
| DDP | 14.8 | 15.2 | 16.8 | output lost |
| DDP, with `--unchanged` | 19.3 | 13.3 | 17.4 | 35.0, 25.1, 27.9, 29.0 in its rounds |

**The stand-in at width 4,096 has no figure for this release.** We ran three rounds side by side and gave them 870 s, since one had taken 670 to 830 s before.
That was too little slack: the virtual cores waited for their host for over a third of the time, and no round finished.
At width 512 on that host, two rounds added 25.2 and 26.6%, within 0.3.0's range of 16 to 27%. The third was cut short, so their final states were not compared.
Three runs of `make python-time` beside the wide rounds, each allowed 150 s, gave no figure either.
