# Whole lists at once

**The problem.** `replayaudit estimate` put the new engine at 22% for the 70B job, and only 10 points of that were the device's. The rest was Python after the
gradient's tally, while the device stood idle. A rank has 3,600 small tensors of state and gradients. Each was fingerprinted and copied by a launch of its own: 34,700 in a step.

These are predictions, on a busy Zen 5 whose Python times vary by a third. [The results](../docs/results.md) have the figure from an idle one.

| step | launches after the gradient | Python that the device waits for | overhead |
|---|---|---|---|
| Before | 34,700 | 0.81 s | 22% |
| One kernel fingerprints a list, from a table of addresses. One `_foreach_clone` copies it | 3,500 | 0.85 s, on a busier machine | 23% |
| A fingerprint that is still on the device is a tuple, not a tensor. Garbage collection is off | 3,500 | 0.28 s | 14% |

**Part of that gain is a change to the estimate, and not to the audit.**

- It used to count everything after the backward pass as waited for. It now cuts the step where the host really waits.
- It turns automatic garbage collection off, as TorchTitan does. A full collection takes 0.27 s with `transformers` loaded, and the simulation's own objects started two or three in each step.
  A job that leaves it on will have some: we guess one in three steps, or 1.3 points.

**A wrong guess.** We expected the launches to be the whole cost, and the first change seemed to gain nothing. A profiler that counts calls hid why. One that samples the stack showed the collections.

**Not built.** `gc.freeze()` in the audit would make collections cheap, but changes the job, and would flatter us against a baseline without it. Doing the second update during the next
forward pass would hide its Python, but then a gradient may again come from unjudged weights, which [two tallies](alarms-and-samples.md) were to end.

**Why 7% is out of reach at the default.** The device alone adds 9.1%, for 30 GB read or written in each layer:

| | GB a layer |
|---|---|
| Checksums, on float32 sums | 16 |
| Fingerprints of the forward pass and its recomputation | 3.8 |
| Fingerprints of gathered weights, twice | 3.4 |
| The check of the reduce-scatter | 3.4 |
| Each gradient's fingerprint and largest value | 3.4 |

The design's arithmetic left out the last three rows. `light` saves under two points, and misses some faults in products. What would close the gap is a checksum in the
product's own epilogue, which takes a GPU to write.
