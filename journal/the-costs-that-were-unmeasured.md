# The costs that were still unmeasured

**The problem.** Several set-ups had no measured cost, and the others' figures had every check and no sample, which no long run has. Looking back was timed for 64 steps only. Saves and restarts were timed on a busy machine, and two jobs missed their limit for no known reason.

[The results](../docs/results.md) have the figures. **The library was not changed, so nothing here is a gain.** The machines had 32 EPYC cores and ran only these benchmarks, but most ran side by side, each on cores of its own.

## Each set-up, as a long run has it

| way | verdict |
|---|---|
| Train past step 1,000 | Over two hours for each pair of jobs |
| Let the audit choose its plan early, order each kind of step, and mix them in the plan's shares | Chosen. `bench/screen` did that already, and both now share `orders.py` |

`bench/frameworks.py` also compares each rank's last weights with the unaudited job's. All 17 jobs kept their bits. Each ran once, with three steps of each kind.

- A framework no longer takes turns with its plain loop, so that all can run side by side. So their difference is noisier: DeepSpeed is 4 points over its loop with the budget, and 4 under it with every check.
- Zen 3 has no bfloat16 instructions, so all ran in float32. The earlier figures for DeepSpeed, TorchTitan and Megatron-Core are in bfloat16 on a Xeon, and cannot be compared.
- `Trainer` with ZeRO hung the benchmark. ZeRO calls Adam once for each group of weights, and each call ended a turn. That job now has one group.

## What the budget does not count

We expected to find a cost that its clocks miss. For the two jobs that miss their limit, there is none that these runs can show.

| % added with the budget | by turns | the audit said | steps with checksums |
|---|---|---|---|
| DDP, width 1,536 | 8.4, 11.3, 11.7 | 10.4, 9.3, 12.2 | 67% |
| Width 1,152, not tuned to | 9.3, 11.2, 9.5 | 9.4, 9.7, 9.1 | 80% |

Both are at the floor, and say that they are over their budget. So only cheaper checks can help. These are points of a step with every check, from one step of `--account` each:

| | DDP | not tuned to | can it be shed? |
|---|---|---|---|
| The update's second run and its fingerprints | 3.9 | 2.2 | No |
| Checksums of products | 2.8 | 3.6 | To the floor |
| Fingerprints of calls and messages | 1.8 | 1.9 | In part |
| Python in each call | 1.3 | 1.0 | No |
| The state at rest, gradients and sums | 1.4 | 1.9 | No |

Both jobs have few tokens for each weight: 1,024 and 1,280 a rank. [The roofline](what-a-step-pays-for.md) is 2 to 3 points, and the largest gap that no plan touches is DDP's update. **We did not mend it.**
In the frameworks' tiny jobs the clocks do say too little: by 3 points on average, and 6.5 at most. We did not find out why.

**Did the untuned job get dearer?** It had cost 7.3% at db66c6f6, and then 11.2% on another machine. Now the two took turns, with every check and without samples: 12.3, 10.9 and 11.5 for db66c6f6, and 12.5, 13.2 and 12.9 today.
So it rose by 1.3 points at most on average, and not by 3.9. That is too high if anything, as only today's job ran the budget's clocks in each of those steps. Single rounds ranged from 6 to 22. The rest of the rise was noise, or the machine.

## Looking back at 2,000 steps

Proving 2,000 steps on 64 ranks would take half an hour of the whole machine. A proof of the first steps is a lower bound, so we timed that.
**We first chose too few.** We had guessed 40 ms for a replayed step, and it takes 170. So 200 steps, at 5,298 s, showed only 1/15. Then 500 steps of the same job, on another machine of the kind, took 13,238 s, which shows 1/37.
All 2,000 would give about 1/150, which is an extrapolation. A third run of the replayer was cut off by our own time limit.

## The restart

It had taken 2.6 to 4.9 s more than an unaudited one, with four busy processes for each core. On an idle machine it takes 1.8 to 2.5 s more, for a plain loop and for `Trainer`.

## Did object stores slow a disk's saves?

No. These are the median and worst of six saves of 1 GB, in seconds, by turns on an idle machine.

| | before, at 9e0bf51e | after, at 1673541f |
|---|---|---|
| `Audit`: the stall | 0.10, 0.14 | 0.10, 0.11 |
| `Audit`: until certified | 0.58, 0.65 | 0.58, 0.65 |
| Audited `save`: the stall | 0.85, 0.92 | 0.78, 0.90 |

Earlier rounds beside other jobs were slower for both, with stalls of up to 0.25 and 1.23 s. `saves.jsonl` has them too.

## The stand-in

Rounds of 14 steps gave 0.4 to 1.3%, against 3.6% in 0.3.0. **Do not take that for a gain.** A step takes 10.5 s on Zen 3 and 6 s on Zen 5, and the machine's host was short of cores just then.
The audited workers' products happened to run 0.9% faster, and the whole audited job took 3.7% more processor time, with its start. The usual rounds of 40 steps remain to be run.

## What failed

The first 40 minutes gave only the restart's figures and one profile. We had set the time limits from Zen 5's speed, and they ended nearly every job before it printed a figure. Lost with them was a trial of whether keeping freed memory steadies the rounds.
