# Overlapped gathers, and context parallelism

NeMo's recipe for a 70B model uses both, and both were refused.

## `overlap_param_gather`

Each replica updates its own part of a flat buffer of weights. The parts are gathered bucket by bucket, during the next forward pass. So the weights change inside the gradient, and between steps the replicas' copies differ.

| option | result |
|---|---|
| Force the gathers into the update | Not built. It would turn the overlap off in secret |
| Check each gather, and hold each bucket as it arrives | Not built. An evaluation or a save makes the gathers between steps, where nothing is watched, and the next step then makes none |
| **The own part is the state. Replicas compare their whole buffers as the gradient ends** | Chosen. It does not matter who gathered, or when |

If each own part is as the update left it, and all buffers are equal, then every buffer is right. That takes one pass over the weights in a step. Without the overlap there are three: the gather's check, the hold and the recheck.
The comparison is a term in the tally. Only if that fails do the ranks vote, which gives a lone suspect among three or more.
A tiny job paid 49 to 66% in processor time, against 60 to 66% without the overlap. That is within the noise of a busy machine.

The first try failed in step 1: ranks vote on weights of the same name, and a rank's own part is no longer the same as another's. Those weights are now left out of that vote.
So copies of a norm's weight across tensor-parallel ranks are compared only in checkpoints. Their updates still run twice.

A script that saves without gathering first would save outdated weights, and different ones on each replica. The adapter finishes the gathers for it.
`overlap_param_gather_with_optimizer_step` stays refused: a gather would be writing the buffer as the audit holds it.

As this was ported, a chip that failed a checksum went unnamed. A newer rule excuses a call whose weights changed during the step, and it compared the whole weights with the fingerprints of the own parts. It now takes the own parts too.

## Context parallelism

Its ranks hold the same weights, so they were taken for replicas. Where they pass keys round a ring, or swap tokens for heads, the single messages and all-to-alls already showed otherwise.
Where they gather keys and values, nothing did: FSDP2 gathers and scatters in the same way. A healthy job then failed its first two samples, and from there on had samples only of single calls.

| option | result |
|---|---|
| Take any gather that is not of weights to move activations | Not built. A contrastive loss gathers over all replicas, and such a job would be left with one |
| Have each adapter name its group | It leaves out loops of one's own. Kept for TorchTitan with every rank in one group, which is then the default group |
| **A table of the descriptions that PyTorch's mesh and Megatron give such groups** | Chosen |

Collectives in such a group are claimed, like those of tensor parallelism, so a rank does not answer for what it was fed. A proof of an older log leaves them out, as that run did.

## TorchTitan's tolerance of 0.027 under pipelines

It is no effect of pipelines. The tests' recipe has 64 tokens in a micro-batch, and TorchTitan's loss cuts those into 8 chunks. A product with under 16 rows is checked on its rounded result, at 0.026 and 0.078 here, against 1e-05 to 4e-05 for all others.
The tolerance is that of the median product on the worst rank. The last stage has few layers, so the chunks are most of its products.
