# The baseline

The classic method is to replay a sample of the work on another host. Every later version is measured against it,
at the tag `baseline`, commit **10b36dc**.

**That commit already contains the self-check.** The two were built side by side, and `audit = "replay"` switches the
self-check off. What is left is fingerprints, sampled replays, the checksum of the sum, the vote on the state, and the ledger.

| share replayed | overhead on `scenarios/overhead.toml` | a 1-in-5,000 chip named within 20,000 steps |
|---|---|---|
| 0.05 | 7.8% (6.0, 7.8 and 11.4) | 22 of 100 seeds |
| 1 | 99% (95, 99, 100 and 115) | 4 of 4 seeds |

On virtual machines of 8 cores. `docs/measurements.md` at 9d861bf has the commands and other widths.

## We expected 18%, and first got 100%

Our first fault flipped the lowest bit of a `weight_grad`. At share 0.05 the chip was named in **108 of 108** seeds, always
at its first corruption, and the alarm said that a self-check had failed.

One check stays on without the self-check: a worker's accumulated gradient must have the sum of its micro-batches'
checksums. Replays cover micro-batches, so without it even full replay could not call a checkpoint clean. Gradients are
integers held in float32, and flipping the lowest bit makes a fraction, which does not survive the sum in int32. So
the two checksums differ, with no replay needed.

That is a real strength of this baseline, but it says nothing of sampling. So we also flipped the lowest bit of an
`activation`, which only a replay can see. That gave 22 of 100, where four faults at 0.05 should give 18.5%. We report both, and plot the second.
The shipped settings name either fault in 20 of 20.

The scenario key `rate` fires at its onset and then by chance, which makes five faults in the window on average. We used
`every = 5000` with a drawn onset, which makes exactly four.

## Four drills gave no result

- Three could not start, because a service node exited at once. The drill picked ports from 12,000 to 32,000, on the
  assumption that the kernel hands out none below 32,768. On those machines it began at 16,384. The drill now reads the range. We did
  not keep the nodes' logs, so this cause is inferred. We ran the seeds again, but for the last two of 25 for the waits.
- One (`replay-0.05/activation`, seed 52) had not ended after eight minutes, where one is usual, and we released its machine before
  we noticed. The same clash on the trainer's port might explain it, but **we do not know the cause.** That seed then finished in 32 of 32 more runs.
  The count of 100 has the first of those. [That clash does give such a hang](hunting-hangs.md).

## Noise

We hoped that alternating runs on one machine would resolve 2%. They do not: two unaudited runs on one machine, a quarter of an hour apart, took 262 and
307 s, and the shipped settings came out faster than no audit in two rounds of eight. The medians separate
the three methods; for anything finer, use the in-process account in [making the checks cheap](making-the-checks-cheap.md).
