# Alarms and samples, in place of following every operator

**The problem.** The engine of 9d861bf passed every operator through Python, and made it the unit of both checking and evidence. It cost real scripts
19 to 123%, and we predicted the price of running everything twice on a GPU. No other host ever replayed a micro-batch, so a lane stuck in SiLU could go unseen for 120 steps.
Tuning had been tried twice. So we took the stand-in's own protocol: [cheap alarms, sampled replays of micro-batches, and an inquest](../docs/screen.md).
The figures are in [the results](../docs/results.md).

## Decisions

**Kernel overrides, and a dispatch mode only where it is cheap or needed.** Products, attention and the operators of `c10d` are overridden. Collectives return a
subclass of `dist.Work`, which fingerprints a result when the job waits for it, so communication still overlaps and no method of PyTorch's is patched.
The update has few operators, so there a mode runs each twice, whatever the optimizer.

**Two tallies a step, where there was one.** The old engine judged an update at the next gradient's tally, so that gradient might have come from wrong weights, and
every path had to allow for it. A second wait costs a few milliseconds in a step of seconds.

**The sample comes after the rank's own run.** Before it, DDP would rebuild its buckets a step early and change the job's bits.

**A failed checksum is part of a call's result.** So an error that was rounded away still convicts, and a checksum that fails wrongly on every chip convicts nobody. The old
engine needed a made-up second result for the first, and had a special case for the second.

**No "has matched other hosts before".** That rule kept a chip that was broken at launch from being named. Instead the settings that choose kernels are part of a call's hash, so a
witness with others abstains.

**Which products come twice is learned from the job,** by their shapes and strides and their place since the last gradient, and travels with the batch. So a witness and a verifier
use the same kernel for each product as the accused did.

**Changes at rest.** A storage's copy-on-write flag shows whether any software asked for a writable pointer. Without the old patch of `data_ptr` we cannot know of pointers from
before a tensor was held. So only a single flipped bit names a chip at once. Anything wider is a suspect first.

## What failed, and wrong guesses

- **Keeping a collective's handle until the tally kept its buffers too:** 41% more peak memory at width 4,096. The handle now lets go when the job does.
- **Running a shard's update twice on whole tensors** needed two copies of the largest weight and its moments. It now goes in slices that stay in the cache.
- **A sample's calls stayed in memory for two more steps,** 512 MB of them.
- **Our "compiled" benchmark with activation checkpointing was not compiled.** Transformers' own switch makes Dynamo give up on the layer without a word. We noticed only because a fault in
  a compiled kernel could not be planted. The stand-in now checkpoints around the compiled `forward`.
- **With any dispatch mode on the stack, PyTorch calls the newest Python kernel of an operator,** and not the one that `get_kernel` returned. So an override called itself.
- **Healthy jobs found two more.** An expert without tokens looked like a product that went round the audit. And DDP with dynamic RoPE broadcasts buffers of unequal sizes, which gloo allows,
  and which looked like a damaged message.
- **Most Python went to the state, and not to products:** a layer has 15 checksums but 36 tensors of state, each held, rechecked, copied and compared. On a GPU that part
  cannot hide behind the device. See [whole lists at once](whole-lists-at-once.md).
- **A rerun undid what the job's loop had done between micro-batches.** It rewinds to before the first, and runs only the marked functions. Lightning's count of batches went back, and a repaired
  job crashed. We first suspected the limit on how many objects are put back, and then a loop over a refilled dict. Both were real, and neither was the cause. The loop's changes are now noted, and redone.
- **The engine is not under 2,500 lines.** The trial that it follows had no votes, checkpoints, tracer, crashes or scripts with state, and those are most of it.
