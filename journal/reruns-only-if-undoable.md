# Run a script again only if that can be undone

**Problem.** A sample runs the marked function again, and then puts back what it changed. What the audit could not put back, it passed over: files, native extensions,
objects that another thread reaches, and all beyond its walk's limits. So a sample changed a healthy job whose loop read such state, with no fault and no word. Each case had got
a guess of its own, down to `msync` to tell whether an integer is a pointer. And a step was redone after a damaged message although nothing showed what the wrong run had written.

**Rule.** Each of those ends the job's reruns, on all ranks. A step is redone only if there is a picture from before it. A job without reruns is sampled from the run that trains.

## Telling that a job cannot be undone

| what | tried or weighed | chosen |
|---|---|---|
| Files that the function opens | `sys.addaudithook` hears every `open`. But it can never be removed, and is called for every `id()`, which then takes 270 ns and not 60 | Twelve functions are swapped while a run lasts. One that was imported by its name is found by the walk |
| Files that are open | Any that the function reaches: that ends the reruns of a job that only keeps its log beside its settings | Their positions and times are compared around the first run of a sampled step. That also sees reads |
| Objects of other threads | Any that both reach: a prefetcher shares its settings with most functions | Only those that change during a first run. Threads of tqdm, TensorBoard and the like do not count. A queue or a socket shows no use, so reaching one is enough |
| Native code | `sys.setprofile` hears real calls, but not those of Cython or `ctypes`, and only in steps that are known to be sampled | Whatever the walk reaches, unless it is on a short list |
| The walk's limits | A fixed 20,000 objects would end the reruns of any model with a few thousand modules | 50 more for each module. Long containers are now opened too |

Ranks tell each other only before a rerun, in a tally that was there already. So a sound step has no further tally, and no walk.

If only a replay writes, the first run gave no warning. A changed file then refuses the job before the update. A file that the replay made new only ends the reruns: a rank
that dumps rare batches is ordinary, and takes nothing from its dumps. A shared object that changes only during the reruns, after a first run that left it alone, is put down to its thread.

Two fault tests showed how a needless end of reruns lets a flip pass, or changes who finds it.

- The injector of the `Rot` cases wrote a note to a file as it struck. That ended the reruns in the very step of the flip. A mode beneath the audit's now stands for the chip.
- A job's class had a method `layers` that called `from_pretrained`. The walk goes by names, and Llama's code says `self.layers`, so it went through that method to safetensors, whose native code was unknown.
  That code keeps nothing, so it is now known, and its one writer is heard like `torch.save`. Following only the script's own names would mend more such jobs, but miss a library's calls back into the script.

## Keeping calls of the run that trains

| way | result |
|---|---|
| A dispatch mode, as traces use | Autograd has other formulas under any mode, so the gradient of `prod` got other bits |
| The key `Fake`, beneath autograd | It is spare in older releases, but PyTorch 2.16 has a fallback there |
| The key `DeferredInit`, with `redispatch` | `x / 8` raised: `redispatch` takes no number for a tensor |
| The same, calling the operator with the key off | Chosen. In 4,008 float32 samples of PyTorch's own operator tests, forward and backward on a CPU, no bit changed, and all 25,542 kept calls replayed to their results. Registering takes 0.2 s, once |

A thread's dispatch keys are among Dynamo's guards, so a compiled job would be compiled anew. Once `torch.compile` has been called, only products and compiled kernels are kept, and certificates say so.
A call whose inputs another thread wrote meanwhile is dropped, or it would accuse a healthy chip. None of this has run on a GPU.

## A host that is faulty from the start

A host whose copy out of FSDP2's all-gather delivered zeros got a `SetupError`, which advised `reruns=False`. With that the job trained on. There were three causes.

- The copy's `out` counted as an input, and holds whatever that memory last did. So no two chips ever made the same call. Only a few copies are now known to fill their `out`:
  one that left a part as it was would get a healthy witness named.
- In step 1 every untraced difference was the script's. Now one host that differs from two others is the suspect. The price is that a healthy job with a tensor that differs on one host leaves a suspect.
- A difference on most replicas was the script's. But a host with two ranks of six has a part in four batches. It is now the script's only if no one host has a part in all of them.

A first run that no rerun repeats was excused in a start's first sample. Now it must leave the same gradients, or the job is refused. In DDP's first step, whose sums no rerun repeats, each rank's own gradients decide.

That refused a healthy Lightning job whose loss reads the trainer's count of batches: every rerun of a micro-batch reads the step's last count. So a step of several micro-batches, in a start's first sample, now ends the job's reruns instead.
The old excuse was wrong because it came again in every sample, and hid any error there. Now one step goes unsampled, and later samples replay calls of the run that trains, which name a one-off in step 2 or 3.
With one micro-batch no loop explains the difference, and after a sample has passed it may be a fault, so those are still refused.

## Waiting

The audit gave a rank up after 300 s, and NCCL does after 600. It now waits as long as the job's most patient group, and `deadline_s` more, since its waits also span its own work.
The limit on a whole replay became one on the time without a collective. It counts ticks, so that a process that was suspended does not end itself as it wakes.

## Cost

- A sound step swaps those functions in and out, which takes 7 µs. A step that is run again has one more walk.
- A damaged message or a slightly wrong sum now stops a job, with a rescue checkpoint, unless the step was due for a sample or the job has `on_error="repair"`. A picture before every step would take 27 to 50 ms.
- A job that loses its reruns loses its repairs and most of a sample's strength. Custom operators, and operators on DTensors other than products, are not sampled at all.
- A rank that hangs is given up after 35 minutes under gloo's default timeout, and not after 5.

## A race that spared one batch

One run of CI refused a job with a racy backward pass, which it should have told and let go on. The test's race has 256 outcomes, so about one job in 85 has a batch whose two runs agree.
On three hosts, one host then has a part in both other batches, and the new rule for hosts that are faulty from the start took the race for its fault.
With 12 outcomes, 6 of 24 jobs were refused. But a call that wavers does so without any witness, so if it does on two hosts, no one host explains it. That now comes first.
3 of 24 are still refused with 12 outcomes. Each had two coincidences, after which only one host is seen to waver.

## What a replay puts back, and what ends reruns, in 0.4.0

A replay leaves no trace. Random generators, buffers, the plain attributes of modules, and the variables that the marked function names are all put back. So are those of the
script's own functions, objects, classes and other modules that it reaches, up to 256 items and 16 MiB inside containers, and the `.grad` of every tensor that the function or a backward pass reaches.
All else that the function reaches from Python, such as a library's objects and globals, and what hooks, caches and weak references lead to, is put back once the reruns are over. These rules stand behind that list:

- What another thread's code may write is never put back. A signal's handler that is due during a replay runs once the replays are over.
- A step is not run again if its first run changed a weight, an optimizer or `extra` in a way that is not put back, or changed what it reaches and no replay puts back: an iterator, a NumPy array, a tensor of over 1 MiB that it names, or another network's weights. Nor is one in which a rank caught an `OutOfMemoryError`, or waited for a single message that it had begun earlier, or for any earlier message while its arguments changed, or in which a second network joins in after a start's first step, or one of the model's DDPs first trains after step 1. Its certificate says that it had no sample, and the next step gets one. If only a replay changes such a thing, the job gets a `SetupError` before the update.
- A step that writes inside a library's object is sampled, but never redone or repaired, since the wrong run's values would stay there. So is one that writes from a backward hook, or binds a variable to a new object other than a number, string, tensor, tuple, list or dict, such as a distribution.
  To know that, the audit must look through such objects before the step. It does in a step that is due for a sample, and in every step if the job has `on_error="repair"` or a sample has seen it write in one. No other step is redone: the job stops, with a rescue checkpoint.
- If most replicas' own reruns differ from each other, or leave other gradients than the first run, the job gets a `SetupError` before the update. But if they agree with each other, the step has several micro-batches and no sample has passed since the start, the loop may have changed what the function reads. That step counts as unsampled, and the job goes on without reruns.

| the function | but not |
|---|---|
| writes, renames or deletes a file, moves on in one that is open, or starts a program | `print`, `logging`, tqdm, TensorBoard, W&B, MLflow, imports, or compilers' caches. A replay writes their lines again, unless `audit.replaying` guards them |
| reaches native code, as by an extension, `torch.ops` or `ctypes`, or a database | that of Python, PyTorch and its own libraries, NumPy, SciPy, FlashAttention 2 and 3, xFormers, Pydantic, safetensors or the usual tokenizers |
| reaches a queue, a pool, a pipe or a socket, or an object that another thread reaches and that changes while the function runs | a `DataLoader` that it does not draw from |
| takes an argument that the audit cannot copy, such as an iterator | one that it makes from its arguments |
| runs beside a thread of the script that draws from a global random generator | one with a generator of its own |
| reaches over 20,000 objects and 50 for each module, a container of over 524,288 items, or over 64 MiB of writable arrays | what lies inside an iterator |

Such a job keeps its bits and its alarms, and is never repaired. In a sample it keeps calls of the run that trains, as far as `max_sample_bytes` allows, and another host replays them.
Those are PyTorch's own operators on plain tensors; in a job that uses `torch.compile`, only products and compiled kernels. Its certificates say so.
