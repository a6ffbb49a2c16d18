# Comparing what a run leaves

## The problem

A mixture of experts counts tokens in a buffer, and the update moves each expert's bias by those counts. An independent review had one chip flip a bit in every count, with every step sampled.
The job was wrong from step 3, finished, and offered its last checkpoint. A claim had products, gradients and messages, and a count reaches none of them in its own step.

## Options

| option | result |
|---|---|
| End the claim with fingerprints of buffers, attributes and the result, compared like a product's | Not built. The inquest takes a lasting difference that no call explains for a fault, or gives up samples. Any timer would do that. Step logs would also change their length, and older ones would need a second reading |
| The same, at the function's end only | Megatron sums and zeroes its counts inside the function, so all ranks end alike, whoever erred. So a rank's part of each sum over replicas counts too, and so does the state where an adapter stops claiming |
| Fingerprints in every step | 21 to 28 ms for the first step's runs of a 111-module Llama, nearly all of it Python. No other run would be compared with them |
| **A separate part of a sampled run's claim, whose difference is only a lead** | Chosen. `record/leftovers.py` takes it, and `replay/leads.py` follows it. Digests and step logs are as they were |

## Telling a fault from a timer

Both chips trace the batch. A chip that errs in the trace shows a call with equal inputs and another result, which witnesses judge. One that does not has contradicted itself, and is a suspect.

The second rule first looked safe by values alone: one run differs, and three agree. But a coarse clock, a cache miss and uncleared memory do that too, and `test_leftovers.py` stages each on one rank.
So the trace also follows which memory was computed from the batch or the weights, and only such a value counts. A number counts if `.item()` gave it, and it is not whole.

That was not enough. An independent review logged and zeroed a running loss under `if not audit.replaying`, as our own manual advises, and rank 0 became the lone suspect: its total is computed from the batch, and only the first run reset it.
A branch on a clock does the same. So the odd run must also have *written* as the trace did: the same variables, as often in place, and none with zeros. And a first run in which the script asked `audit.replaying` is never the odd one.

What the script makes differ is left out for 32 samples, and then traced again. For ever would be cheaper, but a running sum that differs by rank would then never be looked at.
With `replay_share=1` such a sum is traced in every step: the first version missed a miscount there, and that setting promises to apply nothing wrong.
It also missed a one-off that changed a product for no gradient, since the inquest found that harmless. So a lead is now followed after such an inquest too.

An outlier's sample is decided after the first run, which so has no such fingerprints. It takes the place of the next drawn sample, so it gets one more run.

**A wrong guess.** We thought that no healthy job had been stopped by its buffers. But a job with one replica, or with `replay_share=1`, compared them with its own second run, and a timer in one made every chip a suspect.
A buffer that has three values in three runs is now left to the rules above. With only two it is compared as strictly as before.

## Cost

One rank, a Llama of 111 modules and width 16, CPU time of the job's thread, on a busy machine. bf99e795 and this change alternated three times.

| | bf99e795 | now |
|---|---|---|
| The new calls in an unsampled step | none | 0.013, 0.014, 0.014 ms |
| The snapshot of each step, which now also lists the variables | 4.3, 4.5, 3.6 ms | 4.0, 3.7, 4.5 ms |
| The whole unsampled step | 108, 124, 91 ms | 98, 97, 110 ms |
| The new calls in a sampled step, of about 1,900 ms | none | 28, 21, 26 ms |

A job with a timer or a metric of its rank also makes two traced runs in one sample of 32.

A run of bf99e795 with these experts, half of its steps sampled, was proved by this version at steps 5 and 10.

## Classes, weights and libraries

A review found a miscount that passed every sample if the function kept it in a new attribute of a class, or in a library. The snapshot of each step knows only the script's variables that were there before the run.
To add new attributes to it would have mended one place of three. So a sampled run also takes the walk that puts a library's state back, afresh at each look, and claims the tensors that it finds.
It leaves a library's numbers out, since a count of its own calls would cause two traced runs in one sample of 32.

On a Llama of 80 tiny layers a whole look takes 0.11 to 0.16 s, in a sampled step of 11 s. It finds no such tensor there. Unsampled steps do not look.

A gradient's fingerprint in a sample is now taken until two agree, like a buffer's. We struck each of the 39 places in which a sampled step of DDP or FSDP2 takes one, once: none tainted a sound checkpoint.
But without reruns that one stopped the job, for "its gradients changed during a sample".

## What is left

- A value that the script makes differ is looked into only in one sample of 32, and a one-off in it never.
- A value computed from the batch *and* a coarse clock, which ticks in one rank's first run alone, looks like a one-off. So does a clock's branch that only binds such a variable to another value, and notes nothing. That rank is a suspect. Following origins and comparing writes both failed on it, and it has an expected failure. To suspect nobody would apply a miscount that a sample has seen. A trace of the run that trains would tell in eager code, at the cost of a trace in every sample; we did not build that.
- A one-off in a whole number, or in DDP's first step, is not held against the chip.
- Megatron's experts ran without its compiled router, which our stand-in for CUDA cannot compile.

## What a sample compares, in 0.4.0

Products, gradients and messages must be equal. A sample also compares what the marked function **leaves**: its result, its part of each sum over replicas, and the tensors and numbers that it changes in buffers, modules' attributes and the script's variables.
Those may rightly differ, so a difference in them alone raises no alarm. Both chips trace the batch, and then:

| found | result |
|---|---|
| A call had the same inputs, and gave another result | Witnesses replay it, and can name the chip |
| Both traces compute one value from the batch or the weights, and just one chip left another, by the same writes. If the script asks `audit.replaying`, its first run does not count | That chip is a suspect, and the step is redone if it can be |
| Neither, as for a timer, a cache, scratch memory or a metric of the rank | Nothing. That value is then looked into only once in 32 samples. With `replay_share=1`, one that is merely each rank's own is traced in every step |

Products that only one rank computes, as for its log, are no difference if all other results, gradients and messages are the same.
A difference is the script's only if a trace finds that the script makes another call, if the first run comes again bit for bit once a library's state is as it was before it, or if it shows on more replicas than one chip could reach, with no one host of three or more in all of them, and either in a start's first sample or after a sum over replicas.
Any other stops the step, and every case that a sample began withdraws the checkpoints since the last one that passed.

| a job that | is told so, keeps its alarms, and |
|---|---|
| has one replica | compares a second run with its first, and has other hosts replay single calls of a third, as far as `max_sample_bytes` allows. Only its certificates and last log line tell it |
| depends on its rank, or on the order of a float sum over replicas | gets the same after two such samples. Until then its steps are applied. With two replicas, a tensor that depends on the rank looks like a fault, and must be passed as an argument |
| has all replicas of some stage on one host | also has other hosts replay single calls. Only its certificates tell it |
| holds other compiled graphs on some ranks | gets the same in that sample, without being told |
| has a backward pass that is not deterministic | compares only the forward pass, and cannot become `clean`: `verify` refuses to start |

Even in a sample: a one-off in a value that the function leaves, if that is a whole Python number, varies by itself or comes out as 0, or if the function asks `audit.replaying`; a Python number that it keeps in a library or adds to a class, variables of over 1 MiB, and all but a container's last 256 items; whatever the script computes outside the gradient and the update, such as a teacher's pass; an error that the chip repeats in what FSDP2 does to
a shard after the sum; and a number that the host works out for a compiled optimizer, or for an update whose inputs no other rank has, as in a job of one rank. With two hosts, a number outside a stock optimizer's step that differs from the first update on counts as each rank's own. `verify` sees all of these.
