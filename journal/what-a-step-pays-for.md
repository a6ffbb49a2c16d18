# What a step pays for

**The problem.** With the budget, four of six jobs [missed their limits](../docs/results.md#time-added), and the main job kept every check though it was over 5%.

## Where the time and the memory go

`bench/screen/processor_time.py`, at e41c208d with one thread a rank, in float32 on Zen 5 with four busy processes for each core. Each column is one run of one to three steps.
They are points of the unaudited step's processor time. All steps had every check, but for the first job's last, which shed its hashes.

| | eager FSDP2 | not tuned to | DDP | experts, one layer | one of 256 | roofline |
|---|---|---|---|---|---|---|
| Fingerprints | 1.8 | 2.1 | 2.1 | 2.2 | 0.8 | 0.9; 0.5 for one of 256 |
| Checksums of products | 1.5 | 2.4 | 1.5 | 1.1 | 0.8 | 0.6 to 1.2 |
| Checksums of sums | 0.3 | 0.4 | 0.3 | 0.4 | 0.1 | 0.1 to 0.2 |
| The update's copies and second run | 0.5 | 0.3 | 0.5 | 0.5 | 0 | 0.3 |
| Python | 1.5 | 1.6 | 1.0 | 1.3 | 0.3 | 0.1 |
| The service and agents | 1.2 | 1.4 | | 1.4 | 1.7 | 0 |
| Page faults, mostly, and noise | 3.6 | 5.1 | 1.9 | −1.1 | −1.9 | 0 |
| **In all** | **10.4** | **13.3** | **7.3** | **5.8** | **1.8** | **2 to 3** |
| Peak memory, in % | 19 | 18 | 5 | 19 | 5 | 0 |

The roofline is by arithmetic: each buffer read once at the 22 GB/s of one core, and the checksums' own multiplications. DDP's service is in its last row.

- **The passes are within about twice their roofline.** With several threads a rank, what counts is all that one thread does while the others wait: Python, and starting threads. A rank with Gloo has more threads than cores, so libgomp lets them sleep at once.
- **The service** takes 10 to 20 ms a second whatever the job does, so this overloaded machine inflates its share about threefold.
- **Page faults are the noise of these benchmarks, and no cost of the audit.** We first took them for one. Over steps 3 to 12 an unaudited eager rank had 149,000 to 236,000 a step, and an audited one 114,000 to 249,000, and fewer on average. That spread is about 3 points either way.
- **Memory.** The small jobs' is their spare copies: 208 MB of the eager job's 250. A job of width 4,096 has none. Without its replay log it added 0.5%, and 10.7% in a sample, in eager mode with 128 tokens. So all of the main job's 32% is taken to be the log's.

## What the budget's clocks missed

They read one thread's processor time, and divided that by the step's wall time. So they missed that thread's sleep while a check's other threads woke and finished, any time in which it had lost its core, and the log's thread.
Now the job's thread has a wall clock, and the log's thread counts as one core of the rank's.
Waits for other ranks would count too, so for the work that is never shed the ranks take the least of their figures. The job's own update, within a native pass, is taken out again.

These are % added with the budget, on 32 idle Zen 3 cores in float32, by `overhead.py --modes eager --brief`. Each pair of commits took turns, and three jobs ran side by side. A run has two to four rounds, and is good to about 3 points.

| eager FSDP2, width 1,024 | the audit said | by turns |
|---|---|---|
| Processor time; a third run timed out | 7.4, 7.2 | 8.2, 7.8 |
| Wall clocks | 9.6, 9.5, 9.9 | 9.7, 8.3, 9.4 |

For DDP they went from 9.1 to 9.5 to 10.6 to 11.8, where turns gave 4.4 to 10.3. So there they say too much, probably since Gloo's threads hash while the job goes on. That errs towards shedding, down to the floor.
**The main job was not timed again,** so that it now sheds is only reasoned. A run of it takes nine minutes.

## Four small changes

| by `--account`, in ms of a step, three runs each | job | before | after |
|---|---|---|---|
| Threads wake once for a list of fingerprints, and only for 2 MiB: the update's, and the state's at rest | eager FSDP2 | 38, 49, 38 | 24, 24, 31 |
| A product's check is one parallel region, and not two | eager FSDP2 | 59, 58, 58 | 59, 55, 56 |
| | DDP | 89, 76, 87 | 80, 78, 74 |
| A piece of the state that is as the last update left it is hashed once, with less Python for each weight | DDP | 129, 93, 110 | 129, 123, 81 |
| | width 2,304 | 94, 100, 71 | 96, 89, 69 |

| all four, % added with the budget | by turns, before | after | the audit said, before | after |
|---|---|---|---|---|
| Eager FSDP2, width 1,024 | 9.8, 11.5, 9.8 | 6.9, 6.0, 7.8 | 10.4, 10.2, 10.1 | 8.8, 9.3, 8.8 |
| DDP, two layers of width 1,536, with its log | 13.4, 14.1, 9.4 | 15.1, 12.3, 11.4 | 15.2, 13.5, 13.5 | 11.9, 13.0, 12.9 |
| FSDP2, width 2,304 and 640 tokens, with its log | 15.3, 12.3, 11.4 | 8.9, 11.0, 10.1 | 14.0, 14.2, 14.8 | 14.0, 13.4, 14.1 |

Only the first change is clear by itself, and its 0.6 points explain little of the first row, so much of that is luck. **We had expected a start of threads to cost 0.45 ms,** as on 16 threads. On four it is far less.
The DDP job's log came on between the two sets of runs, and the audit's own figure for it rose by about 3 points.

**Not done.** A gradient is still read once for its fingerprint and once as a term of its sum, since the job copies it in between. The log already shares the second pass. Hashing a gradient only once in the update would miss a flip in the cache, so it keeps both hashes.
Python's profile is flat.

`make recall` with 64 tokens then caught 82% of 119 faults, and all 65 in products, with no false alarm. One further trial crashed or hung, and we did not look into it.

## Between the H200's prediction and 5%

These are **predicted** points, by `estimate` for a quarter of the 70B job's layers, vocabulary and ranks. No GPU could be had.

| with the budget | points | what would remove it |
|---|---|---|
| The device waits for a busy host | 5.5 | `late_tally` takes about half. It is off until it has run on a GPU |
| Checksums of products, in 67% of the steps | 3.1 | [Checksums in the product's kernel](checksums-inside-a-products-kernel.md): over half of this is rounding and reading the sums |
| Checksums of sums; gradients' fingerprints | 1.0; 0.5 | Nothing: each reads its buffer once |
| Layers' ends, samples and launches | 1.3 | |
| The replay log | 1.6 | |

So the device's own work is 5.9 points before the log, at the memory's full speed. No change to the host's code reaches 5%.

## The whole table, afterwards

These are the medians of three runs with the budget, in % added. The two columns are from different machines of one kind, and each ran by turns with dd73e34e, not with the other.

| job | db66c6f6 | 2042623d |
|---|---|---|
| Width 4,096; its peak memory | 6.3; 32 | 3.7; 0.1 |
| Eager, width 1,024 | 9.4 | 7.9 |
| Experts | 5.7 | 4.9 |
| DDP | 10.3 | 11.6 |
| One rank of 256 | 6.4 | 4.0 |
| Width 1,152, not tuned to | 7.3 | 11.2 |

The first job now sheds: it has checksums in 63 to 77% of its steps, where it had them in all. With every check it went only from 7.0 to 5.8, so about half of its gain is paid for in coverage.
DDP's log has come on. We do not know why the last job got worse; its single rounds range from 8 to 16.
