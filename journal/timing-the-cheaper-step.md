# Timing the cheaper step

**The problem.** [Reading each buffer once](reading-each-buffer-once.md), [sums without twins](sums-without-twins.md), [one tally](one-tally-in-a-step.md) and [less Python](the-hosts-python.md) were each timed on a busy machine.
What do they gain together on an idle one?

**Method.** 25607662 and 0.4.0.dev2, before the fixes that followed its reviews, took turns on 32 Zen 3 cores, three times each. That processor has no bfloat16, so all is float32.
[The results](../docs/results.md#time-added) have the commands, and `bench/results/pytorch-overhead.jsonl` has every round.

| added, in % | 25607662 | 0.4.0.dev2 |
|---|---|---|
| Width 4,096, compiled: time | 18.0, 12.4, 15.5 | 6.3, 7.0, 7.4 |
| Its peak memory | 28.8, 29.5, 29.6 | 14.6, 15.6, 15.6 |
| In a sampled step | 37.0, 38.8, 37.8 | 42.1, 43.5, 43.3 |
| Width 1,024, eager: time | 18.2, 12.8, 12.9 | 14.2, 4.9, 4.7 |
| Its peak memory | 29.9, 30.1, 28.4 | 23.5, 25.4, 30.4 |
| In a sampled step | 31.4, 35.9, 32.0 | 39.1, 36.7, 38.3 |

The main job's cost is less than half of what it was, and still over 5%. The small job's runs overlap, so its gain is likely but not shown.
**A sampled step's peak memory got worse,** and that is the peak that a job must have room for.

**What is left.** Samples are 1.1 to 1.5 points. A sound step of 16 s grows by 0.9 s. These are medians of `--account`, in seconds:

| part | 25607662 | 0.4.0.dev2 |
|---|---|---|
| The update's fingerprints and copies, and state at rest | 0.39 | 0.35 |
| The update, twice | 0.13 | 0.13 |
| Checksums of products | 0.13 | 0.13 |
| Fingerprints in the claim | 0.33 | 0.11 |
| Fingerprints of messages | 0.17 | 0.08 |
| Checks of sums | 0.04 | 0.03 |
| Waiting for collectives, the job's own included | 3.14 | 2.63 |

So the update is half of what is left. Fusing its passes gained much on one thread, and next to nothing on 16.

**Other jobs,** after the reviews' fixes. The first had 24 cores, while the others ran on the remaining 8.

| added | 25607662 | 0.4.0.dev2 |
|---|---|---|
| Width 4,096 without checkpointing: time, in % | 16.3, 14.3, 16.9 | 7.0, 8.0, 7.6 |
| Its peak memory; in a sampled step | 25 to 26; 33 to 34 | 11 to 12; 37 to 39 |
| Eager DDP at width 1,536, which nobody tuned to: time, in % | 33.3, 24.0, 25.2 | 14.3, 27.4, 15.0 |
| Its peak memory; in a sampled step | 14 to 16; 23 to 25 | 15 to 22; 28 to 34 |
| Python in an eager layer, in ms | 36.0, 19.4, 20.5 | 14.6, 15.3, 12.7 |

The DDP job's runs overlap, and its memory did not improve. In the run with 36 ms, the unaudited layer was twice as slow too.

**What failed.** In the main job's runs of 0.4.0.dev2, `--account` booked the job's own products and attention as the audit's other work, so that part is unknown. It was 0.37 s before.
