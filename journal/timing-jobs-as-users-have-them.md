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

## What failed

The first run of all rows lost three of six to a limit of 540 s. It ran on Zen 3, which has no bfloat16, and where the main job's 45 steps take 12 minutes.
The script now looks at the processor, and compiles once before the turns.
