# The host's Python, again

**The problem.** The audit may add 6 ms of Python to an eager layer, and `Trainer` with DDP may pay 5% with the budget. [The first attempt](the-hosts-python.md) left 10 to 13 ms.
The fixes up to 11fc7396 had never been timed. **Both limits are still missed.** A layer fell from 9.5 to 8.4 ms, and `Trainer` shows no gain by the clock.

## By turns

11fc7396 and e3da8967 ran on 32 Zen 3 cores, with the four benchmarks side by side and nothing else (`hosts-python.jsonl`). e3da8967 also has the round's first changes to tallies, samples and the log.

| ms added to a layer, in processor time | 11fc7396 | e3da8967 |
|---|---|---|
| The narrow Llama under FSDP2, of 17 ms | 10.2, 9.5, 9.4, 8.9, 10.0, 9.0 | 8.2, 9.3, 8.8, 7.7, 8.9, 7.7 |
| Experts in float32, not tuned to, of 16 ms | 12.5, 10.2, 11.8, 11.0, 13.2, 12.4 | 11.7, 9.5, 9.1, 9.9, 11.1, 9.6 |

In each of those runs both commits took turns step by step (`python_time.py --old`). The new one won all twelve pairs in processor time, and nine by the clock.
An earlier try ran the commits one after the other, and showed a loss: 8.4, 9.9, 10.5 against 10.4, 11.2, 9.6. Its unaudited layer drifted from 13 to 20 ms, so only pairs can tell.

| `Trainer` with DDP, % added | 11fc7396 | e3da8967 |
|---|---|---|
| Width 1,024, with the budget | 13.0, 8.5, 11.1 | 14.0, 10.8, 11.2 |
| … by the audit's own clocks | 14.7, 14.0, 14.7 | 13.7, 14.4, 13.5 |
| … with every check | 13.8, 11.1, 18.4 | 18.0, 14.8, 18.2 |
| Width 640, not tuned to, with the budget | 10.9, 19.8, 20.2 | 15.0, 11.9, 19.0 |
| … by the audit's own clocks | 22.8, 18.8, 18.5 | 18.1, 18.9, 18.4 |
| … with every check | 22.3, 24.2, 17.6 | 22.7, 26.7, 25.7 |

With every check the new commit was worse in five pairs of six. The audit's clocks time those very steps and do not show it, and one commit's runs differ by 7 points. We did not find out whether it is noise.

**The benchmark had timed a path that users do not take.** `frameworks.py` waited for its turn in a hook on the optimizer's step. Replicas do not vote on a step with a foreign hook, so the update ran twice. It now wraps the step, and both columns have that.
The other set-ups in [the results](../docs/results.md#in-a-framework) still have the hook.

## Each change

A timer interrupted rank 0 every 0.7 ms and charged its thread's processor time to the stack. The figure is the audit's time in % of the job's own, for 70 steps of 10 layers, without samples or full garbage collections.
All five commits ran at once, three times, on a busy Xeon.

| change | three runs | gain |
|---|---|---|
| 11fc7396 | 59.9, 58.7, 59.5 | |
| The script's picture has flat lists, and no closure, tuple or empty copy for each module | 56.1, 56.1, 57.6 | 2.8 |
| `tensors.c` reads a tensor's type, shape, strides and address in one call | 55.5, 53.8, 55.2 | 1.8 |
| Products' operators are found by `id`, since PyTorch hashes them in Python; less is kept for each call | 54.8, 54.1, 55.7 | none that shows |
| The state is looked up once after a gradient, and a product's shapes once for each form | 54.6, 52.8, 53.6 | 1.2 |
| oneDNN's choice of kernel is kept for each site | 9.9 µs a product, against 10.6 | reverted |

A step of 10 layers entered 36,941 more Python frames than the unaudited one, and now 30,874. Calls of built-in functions fell from 90,358 to 76,779.

`tensors.c` uses only the stable interfaces of Python and PyTorch, and assumes that an `at::Tensor` is one pointer. Its tests pass on PyTorch 2.11 and 2.16. It has not run on a GPU.
Reading PyTorch's own structures would also give the dispatch keys and the copy-on-write flag. We did not, since a wrong offset would give wrong answers silently.

On PyTorch 2.11, four cases of `test_an_update_of_an_odd_length_is_sliced_and_keeps_its_bits` fail, at 11fc7396 too. They are of fused SGD in 16 bits on a CPU.
That release's own kernel is broken: with no audit it changed 11 of 600,059 weights in bfloat16, where 2.16 changes all.

**After a vote,** the pass that hashes the new state now also copies it, into the old spare copies. Before, a later pass copied it into new pages.
For 222 MiB on one Xeon core that took 105, 104 and 101 ms, and now 62, 59 and 58. In `Trainer`'s profile it is about one point.

## What stands in the way

**Of 6 ms: cold code.** A layer enters Python for 33 calls, and looks at each of its 36 tensors of state several times. In a step, everything takes three to four times as long as in a loop: a small product by oneDNN 39 µs, against 10.
No line of ours has over 5% of the added time. At 11fc7396 a layer's 7.4 ms on a quiet Xeon were:

| part | ms |
|---|---|
| Entering Python for products and attention, their claims and operands | 1.5 |
| Checksums of products, of which 0.3 is their C | 1.1 |
| The update, twice | 1.1 |
| The gradient's end: the state at rest, and copies of the gradients | 0.9 |
| The step's start and end | 1.1 |
| Collectives and their handles | 0.8 |
| Gradients' hooks, the walk of autograd's graph, and the rest | 0.9 |

Cheaper lines will not give another 30%. The recorder would have to be a C++ kernel that enters Python only for a new site.

**Of 5% for `Trainer`: memory.** These are ms of a step with every check at width 1,024, on a Xeon whose core reads about 10 GB/s. The job's own work takes about 1,980. It has 2,048 tokens a rank, 78 MB of gradients and 233 MB of state.

| part | before | MB read | can it be shed? |
|---|---|---|---|
| Checksums of products | 104 | about 1,000 | To 80% |
| The state: read after the gradient, and before the vote | 52 | 466 | No |
| The new state's fingerprint and spare copy | 81 | 466, now 233 | No |
| Gradients: claimed, summed, copied, clipped twice and read at each use | 116 | about 800 | No |

The passes run at the speed of memory, and the checksums at their floor are 4.2 points by themselves. So this job cannot reach 5% without fewer checks. All but the first row shrink as a rank gets more tokens.

**The garbage collector,** which the medians above leave out. A full collection goes through 500,000 objects in about 370 ms. It came twice in 150 audited steps, before and after, and never in the unaudited ones.
It is due when enough objects have outlived two young collections: 320 a step unaudited, 2,390 at 11fc7396, and 1,790 now. If the ranks of a large job collect in different steps, each makes all others wait. We did not measure that.
`gc.freeze` would end it, but it hides objects from the audit's own search for DDPs, and changes the job's process.

**Wrong guesses.**

- *PyTorch's attributes are dear.* In a loop, four of them take 0.38 µs, and our C 0.13. The misses of the cache remain, since both read the same objects.
- *oneDNN chooses its kernel anew for each product.* It has a cache.
