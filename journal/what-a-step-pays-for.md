# What a step pays for

**The problem.** With the budget, four of six jobs [missed their limits](../docs/results.md#time-added), and the main job kept every check though it was over 5%.

## Where the time and the memory go

`bench/screen/processor_time.py --order checksums`, at e41c208d with one thread a rank, in float32 on Zen 5 with four busy processes for each core. Each column is one run of one to three steps.
They are points of the unaudited step's processor time. The first two jobs shed their hashes, and the others did not.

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
