# The Python that the audit adds to a step

**The problem.** In a narrow Llama of 8 layers under FSDP2, a sound step entered 52,150 frames of the audit's, and 47,824 others. `bench/screen/host_work.py` counts them, and with `--profile` times them.
The limit is 6 ms added to a layer. It is **missed**.

**The roofline.** A layer has 27 products, 3 calls of attention, 3 collectives, 9 gradients and 36 tensors of state, and takes about 240 fingerprints.
In a tight loop a fingerprint of 16 KiB takes 1.5 µs, a clone 1.4 µs, and any attribute of a tensor 0.1 µs. That puts the floor of these checks in Python near 1.5 ms a layer.
Inside a step on this busy machine the same functions take about five times as long: `is_plain` 3 µs, against 0.6.

**Where it went,** in ms of a profiled step of 8 layers: products and attention 142, with their own kernels; collectives and their handles about 70; the update 43; the gradient's end 33; the step's start 26. No one function has much.

| change | before | after |
|---|---|---|
| A call's manner is hashed once for each call site | 13.0 ms | 5.9 ms |
| A product without a checksum goes straight to its kernel, and not through the dispatcher again | 396 entries of the override | 276 |
| On a CPU, so do the float32 sums, unless a mode or a foreign kernel could be in between | 25.1 ms | 18.9 ms |
| Held storages are found by `id` in a plain `dict` | 6.9 ms | 5.1 ms |
| The picture of the script: each class's members and each module's keys are found once | 7.9 ms | 4.5 ms |
| Modules with only numbers of their own keep one picture from step to step | 4.5 ms | 4.3 ms |
| Tensors that are alone in their storage are copied without sorting their spans | 11.4 ms | 8.9 ms |
| The optimizers' leaves and the placed copies are reused while the state has the same objects | 5.9 ms | 3.7 ms |
| Foreign kernels are listed once at a start, and not twice | 0.39 s | 0.19 s |

Each pair is from one profile before and one after, so differences under 1 ms are noise.

**By turns with 25607662** (`bench/screen/python_time.py --modes eager --old`), in processor time, with other work on the machine:

| state | unaudited layer | added at 25607662 | added now |
|---|---|---|---|
| With these changes, before the replay log | 27.2 ms | 32.4 ms | 28.1 ms |
| With the log and the single tally, under a load of over 100 | 33.7 ms | 45.3 ms | 28.8 ms |
| The same again | 31.0 ms | 29.9 ms | 31.0 ms |

So the gain of the whole is within the noise of these runs.

**Wrong guesses.**

- *The four patched globals are dear.* Putting them in and taking them out takes 0.05 ms a step. They stay scoped to the gradient, which is safer.
- *Frames are a measure of time.* A fifth fewer frames gave about an eighth less time.
- *Reusing the picture of bare modules would halve its cost.* The modules with hooks and the script's variables remain, and they are most of it.

**Not done.** Every step still takes the picture of the script. An alarm can come in any step, and without a picture from before it no rerun could be shown to leave no trace, so a recomputation that differs would name nobody.
The state's table is still Python's. C that reads tensors through their Python bindings would save only the interpreter's share.

**What lies between this and the limit** is entering Python for each product and each tensor at all. That takes a C++ extension against PyTorch's stable interface, which keeps the call sites' plans and the held table, and calls Python only on a miss.
