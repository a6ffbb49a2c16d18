# Four assumptions about a GPU

An independent review read our GPU code against the sources of PyTorch and its libraries. **Nothing in this entry ran on a GPU.**

## Float8 with fast accumulation

Hopper's tensor cores cut float8's running sums to about 14 bits. Usually they are added to a float32 total after 128 terms, but not with `use_fast_accum`, which torchao's forward product sets.
The error is biased, and our limit grew only as √K. In a model of those cores on a CPU:

| K | sums | operands | worst residual, over the limit | checksums that failed, of 4,096 |
|---|---|---|---|---|
| 4,096 | fast | with a shared direction | 1.35 | 54 |
| 4,096 | fast | all positive | 13.8 | 4,096 |
| 4,096 | usual | all positive | 0.12 | 0 |
| 512 | usual | all positive | 0.41 | 0 |
| 128 | usual | all positive | 1.08 | 17 |

A limit that covers the second row would hide an error larger than a typical element. So such a product runs twice, unless it is recomputed anyway. That doubles its time, and an error that the chip repeats waits for a sample.
The last row was a surprise. The usual limit is now at least that of K = 512.

## Float8 with scales by row

The probe asked for a float32 result, which some versions refuse for these scales, and the error ended the job. A refusal now means that the rounded result is checked.
Lack of memory is still raised, or one chip would choose another kernel than its witnesses.

## CUDA graphs

A replay goes round the overrides, and a capture would take in the audit's kernels, with the addresses of slots that it later frees.

| option | result |
|---|---|
| Read Inductor's options at the start | It misses compiled functions, and graphs made by hand |
| Ask in each override whether the stream is capturing | It misses a graph that was captured before the audit, and Inductor's warm-up. It also costs a call for each product |
| Wrap `CUDAGraph.capture_begin`, `replay`, and the `run` of Inductor's graph trees | **Taken.** It costs nothing in a job without graphs |

Graphs are refused from a step's first micro-batch until its optimizer has stepped, on the job's thread. An evaluation may use them. A graph that C++ code launches for itself is not seen, and its weights count as unseen.

## Launch configurations

Even in deterministic mode, Inductor picks an elementwise kernel's configuration by timing. That was part of the kernel's name, so a real error in it could pass for "other code".

We first just left it out of the name, as an elementwise kernel has no sum to reorder. **That was wrong.** We compiled `s*t + a*b`, with scalars s and t, for Hopper with Triton 3.9, and read the PTX.
With one element a thread it rounds `a*b` and fuses `s*t`. With two it rounds `s*t` and fuses `a*b`. Two witnesses with another configuration could have named a healthy chip.

So the audit turns that timing off. Where a job still has it, as with `max_autotune`, the name is the same on all hosts, and a witness with another configuration abstains.
The cost is whatever the second configuration would have gained, which we have not measured.
