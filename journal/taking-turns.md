# Measuring 1% on machines that drift by 30%

Whole runs, one after the other, could not resolve the overhead. The same unaudited run took from 234
to 309 s, rounds of the headline ran from -13 to +33%, and 16 machines gave 10.5% where 64 gave 1.1%.
More rounds would not have helped much: the error falls with their root, and each takes nine minutes.

## Both jobs at once

A machine's speed changes little within a second. So both jobs are alive together, rank for rank on
the same cores, and only one may run at a time. We considered two ways to take turns.

- **Step by step, with a barrier between turns.** Not built. The barrier would make the unaudited job
  wait for its slowest worker after the update, which is just the wait that a tally adds, so that cost
  would vanish from the difference. And agents would go on working in the other job's time.
- **By the clock, with SIGSTOP.** `bench/turns.py` freezes a job wherever it is, with its agents and its
  service, and each job has a clock that runs only while it does. The time of day says whose turn it
  is, so separate machines need no messages for it.

## Does it work?

`off-again` is a second unaudited job, and `planted-50ms` one that burns 50 ms in each step. On virtual
machines of 8 EPYC cores, with 95% intervals (`bench/results/controls.jsonl`):

| width | step | rounds | `off-again` | `planted-50ms` |
|---|---|---|---|---|
| 1,024 | 0.42 s | 6 | -0.3% ± 1.3 | 47 ± 6 ms |
| 2,048 | 1.2 s | 4 | 0.3% ± 2.1 | 40 ± 19 ms |
| 4,096 | 5.3 s | 1 | -0.01% | not run |

**The control caught a bug.** Its first four rounds all gave +1.6 to +2.1%. The job that started first
trained while the next one's service came up, before any clock ran: one first step took 0 s. Jobs are
now frozen as they start (d7960cc).

Shorter turns scatter less. At width 1,024, rounds had a standard deviation of about 4 points with turns
of 1 s (3 rounds), 1.2 with 0.2 s (6) and 0.8 with 0.05 s (9). We kept 0.2 s, because the clocks of
separate machines agree only within tens of milliseconds.

Intervals are taken over rounds and not over steps. A round has its own processes, and whatever luck they have
with their pages of memory lasts for all of their steps.

## What it still gets wrong

- Disks and the network go on while a job is frozen, so some of the waiting for them is free, on both sides.
- The service's timers run on the wall clock, so it idles more dearly than it would alone. That is charged to
  the audit. It is small: at f3f3ae4 one round gave 4.0% with the service on the job's cores, and one 4.2% without.
- It needs the cores to itself. Beside other people's tests, `off-again` gave from -4 to 19%.

The old method had flattered us. Its median was 1.7%, and timing the parts gave 3.7%; one round by turns of the same
code (4778dfb) gave 4.7%.

## The runs that were cut short

We started 256 machines to run all sizes at once. They took nine minutes to come up, and their steps were half as long again as
in the trial, so our time on them ended a minute or two before the runs on 64 machines and most headline rounds did. Those
rounds are marked `cut_short` in `bench/results`. Run again in full, with fewer machines at once, the headline gave 3.6% where they had given 4.3, and 64 machines 3.1% where they had given 6.6.
