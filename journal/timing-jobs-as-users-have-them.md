# Timing jobs as users have them

**The problem.** The benchmark flattered the audit. Its baseline was deterministic, and no job filled new memory. Its first step had 32 tokens, so a start cost nothing.
It had two ranks, where the update is half of the cost, and it ran an old commit's library with the new commit's service.

| now | how |
|---|---|
| Two baselines | The user's unchanged job takes turns too. Deterministic jobs fill new memory, as they do by default |
| A start | All that the first steps cost beyond usual ones, with the audit's making and at full size. It was 1.7 to 3.6 steps, or 0.8 to 1.8 points if charged once in 200 |
| One rank of many | `--pretend`. Other ranks' shards have random signs, since equal ones would draw less power |
| The budget | The job chooses its plan by its own clocks, after a few steps in place of 1,000. Its clock stands still while it is frozen. Each kind of step is then timed, since a few drawn steps would not have the plan's shares |
| `--account` | Clocks around the audit's functions. The thread that sampled stacks got the interpreter only when a kernel gave it up |

`--brief` leaves out saves, which cost 0.0 to 0.3 steps in every 200, and an old commit's samples.

## The points that clocks miss

On a Xeon, one rank of 256 had cost 14.0% by turns and 10.8% by clocks. On a busy Zen 5 it was 8.8% by turns, with rounds from 3.1 to 13.2, and 5.5% by clocks.
So **the three points are still not explained,** and are within that noise. It is not [the float32 sums](checksums-inside-a-products-kernel.md#the-roofline) on Zen 5; with AMX it may be.

## The main job

One run on 32 idle Zen 3 cores, with the replay log on, added 6.5% with every check and 7.2% with the budget. Each has just two rounds, which differ by 2 and 4 points.
These are the clocks' seconds in a step of 14.9 s with every check. The last column is the stack sampler's, on another day and without the log.

| part | now | 0.4.0.dev2 |
|---|---|---|
| The update twice, with its copies and fingerprints | 0.14 | 0.48, with state at rest |
| Checksums of products | 0.16 | 0.13 |
| Fingerprints in the claim | 0.15 | 0.11 |
| Fingerprints of messages | 0.08 | 0.08 |
| Checks of sums | 0.03 | 0.04 |
| The rest of each call and each step, with the log's copy and state at rest | 0.20 | not known |

That is 5.1%, and samples add 1.4. [The floor](the-last-passes-and-a-samples-memory.md#the-whole-job) for the extra bytes is about 0.3 s, or 2%. No part is over 1.4 points now.
The log's thread shares the job's cores, and no clock here sees it. That may be why the budget kept all checksums and still went over 5%.

**Peak memory rose to 32%.** With 64 tokens the same job peaked at 4.4 GB without the log and 5.6 GB with it. In float32 the log holds a rank's weights three times: as copied, as laid out, and as of the step before.
Laying them out in place, where no cast is needed, would save one. dd73e34e has no log and added 45%, against 29% in earlier runs, so the full-sized start or the filling may add to both.

The unchanged job was 4% slower than the deterministic one, which flatters the audit. It had warmed up for one step, and the others for two. It now gets as many.

## What failed

The first run of all rows lost three of six to a limit of 540 s. It ran on Zen 3, which has no bfloat16, and where the main job's 45 steps would take about 12 minutes.
The script now looks at the processor, and compiles once before the turns.
