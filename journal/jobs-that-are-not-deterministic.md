# Jobs that are not deterministic

## The problem

A loop without `torch.use_deterministic_algorithms(True)` was refused, and with `report_only` its audit stopped. The launcher turned the switch on.
Large runs often leave it off for speed. Yet checksums, the checks of the exchange and the check of the update do not need it.

## Options

| option | why not |
|---|---|
| Learn from samples what repeats, as for a racy backward pass | A race can spare the first samples. That is a known issue already: the job is then stopped, with suspects |
| List the operators that race, from PyTorch's manual | An operator that is missing from the list gets a healthy chip named |
| Turn determinism on only in sampled steps | Those steps would run other kernels than the job's, and a kernel that has no such form would raise |
| **List the operators that repeat** | Chosen. One that is missing costs only coverage |

Only the last was built.

## What follows

`Operator.repeats` is the one rule. It decides what a sample keeps, what runs twice, and what can name a chip. A compiled kernel repeats unless its source has atomics, indexed writes, a look-back scan or an OpenMP reduction.
That one is a list of what races, and its first form missed C++'s `atomic_add_vec<...>`.
An independent review found more by reading: a write whose index has a comma in it, and a Triton kernel that is described before it has been timed, and so has one name for several orders of addition.
Products themselves vary under TunableOp, and with rocBLAS's atomics. Those two are refused, since products are what names a chip.
Grouped products are not listed, since their unwritten rows hold leftovers once PyTorch no longer fills new memory.

The job takes the existing path for jobs without reruns. Recomputed products are not compared, because a race upstream of them, such as the combining of experts, may show only now and then. They get checksums instead.
The trial on fixed inputs leaves out convolutions and attention, whose kernels cuDNN may choose by timing.

## Not known

The list rests on how the kernels work, and has been tried only on CPUs, with an injected race. On a CPU, leaving determinism off gains nothing that we can measure: a tiny Megatron job paid 56 to 73% in processor time, against 60 to 66% with it.
Copies of a weight whose gradient nobody sums can drift apart in such a job. That still stops it, since a checkpoint keeps only one copy.
