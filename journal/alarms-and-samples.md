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

## Who is named, and what is repaired, in 0.4.0

After an alarm, or a sample that differs, all ranks hold an inquest. Every rank runs its own batch again (the *second try*), and two other replicas run it as witnesses.

| found | then |
|---|---|
| A product failed its checksum, or a call of the update gave two results | That one call, with its inputs, goes to two other hosts. **Named** |
| Replicas on two other hosts got another update from the same inputs | **Named** |
| The same, but the rank has other optimizer groups, or other settings that choose kernels | A **suspect.** The message says what differs |
| A product was wrong once, and its batch or weight changed during the gradient, or another thread could have written an operand | A **suspect** |
| Either of those in an update, while another thread of the script or a signal's handler was running | A **suspect,** since that may have written to the state. **Named** if the chip gets the same wrong result for that call again |
| Ranks differ in a number that their hosts worked out for the update, or in a `Replicate` copy | Those outside the majority are **suspects** |
| The chip keeps to its claim, and the witnesses differ | The step is traced. The first call that gives another result for the same inputs goes to two other hosts. **Named.** If there is no such call, a **suspect,** unless the script is shown to be the cause |
| Its second try and the witnesses agree against its claim, first in a recomputed product or attention that had the same operands | **Named,** if no other host's claim stands alone |
| The same, but first anywhere else | A **suspect,** since nothing shows that the replays had its inputs. If only a sample that was due saw it, the step is redone and the job goes on. For 20,000 steps, across restarts, the suspect runs PyTorch's operators twice, so that its next one-off is a call for witnesses |
| The state changed at rest | A **suspect,** however often. A kernel that writes past its buffer, or a kept pointer, looks just like failing memory. If it comes back on a spare host, look in the software |
| A collective's result is wrong | gloo and NCCL do not say who summed or sent what, so that process group are the **suspects** |

A chip answers only for the part of its claim before the first message that differs. So under tensor, pipeline or expert parallelism, the ranks that were fed
a wrong value are not accused. Only PyTorch's own code counts against a chip, compiled kernels included: a custom operator may differ between hosts or runs just as a
defect does, so a claim that first differs right after one makes a suspect. So do two runs that took other paths. Nobody is named if most chips would be. Two runs with different compiled graphs are not compared.

- **A false alarm costs only time.** The job goes on if the witnesses get the chip's own result, or if a second try leaves the very same gradients. If a collective was wrong, it goes on from a further run if the step can be redone, and else stops.
- **`repair`** runs the gradient again on the same chips, since no other holds their shards. A call that a convicted chip got wrong is given a witness's outputs.
  The job stops instead after four such runs, if its state is damaged, in step 1 under DDP, or if a rerun might not be the same step: the loop has set a float or a tensor between its micro-batches, the function writes inside a library's object, or the script has made reruns differ. A wrong update is repaired with the state of
  replicas on other hosts, and stops the job if there are none, or if the error could have spread. That includes any value of `extra` that may come from the weights, even a count of steps.
- **A crash does not lose the case.** Before the witnesses begin, the claim is saved in the run's folder. A saved call of at most 1 GiB is replayed by the next job, wherever it resumes.
  A claim about a micro-batch, or a vote of replicas, is decided when its step comes again.

- A compiled kernel whose result depends on memory past its inputs. Inductor makes such a sine or cosine for some odd sizes; the case says so.

- A wrong update while the script has another thread or a signal's handler running, unless a sample shows that it repeats. The threads of logs, a `DataLoader` and the compiler do not count, nor on a CPU does one that sleeps or waits for work throughout.
