# Comparing hosts by what they compute

**The problem.** An independent review gave one healthy host `ONEDNN_DEFAULT_FPMATH_MODE=BF16`. Its convolutions rounded otherwise, two witnesses agreed against it, and its chip was named.
We compared ten variables by name, and that was not one of them.

## Options

| option | result |
|---|---|
| Add that variable | The next one does the same. oneDNN alone reads most of its settings under two prefixes |
| Compare the whole environment | Ranks, paths and network cards rightly differ, and secrets would reach step logs and bundles |
| Compare each library's family of variables, less names with words such as `DEBUG`, `DIR` or `IFNAME` | **Taken.** The message names the variable. It cannot see a setting that is no variable, and the words hide too much: `MKL_DEBUG_CPU_TYPE` chooses kernels, and so is listed by name |
| Run each kind of kernel on fixed inputs | **Taken too.** It sees any cause, but only for those kinds and shapes |
| Compare GPU drivers | Not taken. Healthy fleets mix them, and the fixed inputs show a difference that matters |

The inputs are made from integers, since `randn` depends on the processor, and GPU hosts may have unlike processors. Only forward kernels run: a backward one need not repeat.
Convolutions run only if some rank has a weight that may be one's, so that other jobs do not load cuDNN's kernels.

## A chip that differs

A chip that is faulty from the start differs there too, and nothing tells the two apart.

- To refuse the job as a wrong set-up would hide that chip. The service would hear nothing, and its earlier checkpoints would stay on offer.
- To name it is the bug that we began with.
- To go by the size of the difference is a guess: a stuck low bit is smaller than bfloat16's rounding.

So the job stops with an unresolved case. The chips outside the answer of most hosts are its suspects, or both sides if they tie. A chip that is named already has no say, so a job that is told to repair it still starts.
A verifier that differs from its peers, or from the step log, is refused and withdraws nothing. A step log of an older release is compared in the facts that it has.

## Cost

- 40 ms at a start on one core, for five kinds in three types, each run twice. Nothing in a step.
- A chip that always errs in one of those kernels, from before the start, is now a suspect. The first sample used to name it.
- A healthy host with a hidden setting becomes a lone suspect, which puts its earlier checkpoints in doubt.
- Hosts that differ in a harmless variable of a family are refused.

The variable changes nothing on the processor that we had (AMD, without AMX), so the tests set it only to see the refusal, and stage the other bits with a wrapped kernel. The facts of a GPU have been read on none.
