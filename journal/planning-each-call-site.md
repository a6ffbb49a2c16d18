# Planning each call site

**The problem.** The audit added 13 to 15 ms of Python to a layer, where the limit is 6. The 70B job's prediction was 23%, and the limit is 8.
[An earlier attempt](the-hosts-python.md) had gained nothing that the clock could show. Both limits are still **missed.**

## The floor

A layer of width 64 takes 5.9 ms without FSDP2. Overrides that only pass each call on add 1.3 ms to it, and a dispatch mode that does so adds 4.8.
The checks' own kernels, copies and flags take about 2 ms more. So **no design that enters Python for each product reaches the goal of 3 ms,** and the limit leaves under 3 ms for all the rest.

In a tight loop any attribute of a tensor takes 0.05 to 0.1 µs. Between the job's own operators the same code takes three to five times as long. `perf` shows no function above 2.4% but the interpreter's loop.

## Each change by itself

Times are in ms for a step of 8 layers, from a sampling profile before and after, on a busy Zen 5. Its speed varied by a fifth, so differences under 1 ms are noise. Counts are exact.

| change | before | after |
|---|---|---|
| A recomputed call's operands are hashed only if its result is not the forward pass's | 7.9 | 3.9 |
| The same on a GPU, where one launch compares the results and reads up to three operands: GB in a 70B step | 354 | 177 |
| A site keeps its method and its two jobs for the C kernels. The time includes those kernels | 22.2 | 18.2 |
| A CPU's small tensors take the update's way for lists, and run the second time in their spares | 21 | 12.8 |
| One loop without calls looks up held tensors. A CPU makes a `Recheck` only for one that differs | 4.3 | 2.7 |
| A held value is changed in place: the collector's young generations | 5.3 | 3.3 |
| A handle has properties, in place of `__getattribute__`; the log follows a sum without views | 5.3 | 2.2 |
| Products are counted for the coverage once, at the end | 1.7 | under 0.5 |
| A module keeps its picture also if it holds libraries' objects, hooks and FSDP2's tables | 2.7 | 1.8 |
| All of them: the audit's frames | 50,294 | 21,876 |
| Other frames, such as those that hid ours from Dynamo | 41,225 | 34,695 |

**Operands after the call.** They prove that a wrong result had the right inputs, so only a wrong result needs them. The forward pass cannot know yet, and hashes them all. So do samples and reruns.
Which forward result to compare with is a guess from the last step, and a wrong guess only costs the hash. What is given up: an operand that rots just before a recomputed product now makes a suspect, as one that rotted a moment earlier always did.

## Two finds in the frameworks' profiles

- **Replicas never voted under the launcher.** Its own step hook counted as foreign code. So the update ran twice, which was 4% of `Trainer`'s step and 11% of Lightning's, and a chip that repeated its error was only a suspect.
  Lightning also computes the gradient inside `step`, so its ballot now opens when the closure returns. The benchmark's own hook had the same effect.
- **TorchTitan adds each weight's gradient in place,** and such a product ran twice: 245 ms of a step of 4.4 s. It now gets a copy of the sum so far, and a checksum. A probe shows first that both forms give the same bits, since a GPU may choose another kernel.
  A checksum sees errors that repeat, and misses the lowest bits, as for any other product. Suspects and the level `full` still run it twice.

## All of it, by turns with 25607662

Three runs on Zen 3, each beside other benchmarks. They include all other work since that commit. [The results](../docs/results.md#the-hosts-share) have each run.

| | 25607662 | now | limit |
|---|---|---|---|
| Python in a layer, ms | 16.8 to 18.4 | 11.3 to 12.1 | 6 |
| `Trainer`, % | 20 to 25 | 11 to 13 | 11 |
| Lightning, % | 26 to 38 | 15 to 18 | 17 |

The benchmark of Python time now gives a slope for each round, with both depths in it. Its three runs lie within 0.8 ms, and those of 25607662 had been 17 ms apart.
The small eager Llama's runs of 40 rounds outlasted their time limit, and gave no figure. Its first five steps have the replay log's trial, so time it with `--warm 5` or more.

**The 70B job.** The estimate's model is unchanged, but for counting the new kernel, which reads no operand in a sound step.

| | before | now | roofline |
|---|---|---|---|
| The device's work added, %; at `light` | 9.9; 8.1 | 9.2; 7.5 | 6.0; 3.5 |
| Launches added | 12,493 | 11,217 | |
| The audit's share of the idling, as a multiple of the job's own (one profile each) | 6.0 | 5.1 | 0 |

**Most of the fall from 23% to 15% is not this entry's.** It is a quieter host, and [the entry before](the-device-waits-for-the-host.md): one run just before these changes gave 15.2%, on a faster processor.

**What lies between.** Even the roofline, with samples and the job's own idling of 0.7 points, is 7.7%, and 5.2% at `light`. So the limits need checksums in the products' epilogues, and an update that is launched before the tally.
Of a layer's 11 ms, products take about 3.5, the state and the update 2.5, the replay log 2, and collectives 1. The limit needs overrides in C++.

## Not built, and wrong guesses

- **Half the frames would be half the time.** Against 25607662 the time fell by a third.
- **A native table of the state.** The wheel serves PyTorch 2.11 to 2.16, whose stable interface has no copy-on-write flag. C that goes through the Python bindings saves only the interpreter's share. All look-ups together are now 0.5 ms a layer.
- **Skipping a saved input's later readings** would save 64 GB in a 70B step, or 0.2%. Which reading is the right one could be told only by its storage, and compiled code reuses those. A wrong choice would be a false alarm.
- **One pass for a checksum and a fingerprint** of the same operand or gradient would save about 210 GB, and one for the two products that share an upstream gradient 110. Together that is 1.1%. Both add integer work to kernels whose speed only a GPU can show.
- **The second run in place on a device's spares.** Nothing there shows in time that a spare is still right, so a stray write could name a healthy chip.
- **A full garbage collection** takes 0.3 s in such a job, and came about once in 40 to 60 audited steps. Medians hide it, so `make python-time` prints the mean too.
