# What an update left unchecked

The documents said that every update is checked, and that replicas must agree. An independent review of 325464a1 found three jobs for which that was false.
Each ended with wrong or inconsistent weights in a `screened` checkpoint, even at `replay_share=1`.

| job | why nothing saw it |
|---|---|
| FSDP2, and one host's core gets Adam's `beta2 ** step` wrong | Python works the number out once. Both runs of the operator, and a neighbour's replay, are given the same wrong one |
| An Adam for each weight, stepped from a hook of the backward pass | Only the calls after the gradient ran twice. The step had changed weights, so it was not sampled either |
| Tensor parallelism, and nobody sums a norm's gradient | Only the mesh's first dimension voted. The checkpoint quietly saved each rank's copy under its own name |

## Numbers from the host

No replica has a shard, but the other shards' ranks work out the same numbers. So `check/host_numbers.py` notes each plain number that an operator of the update
computes with, and the ranks compare a hash in the tally. The hard part is the healthy jobs in which ranks rightly differ.

| option | outcome |
|---|---|
| Run the optimizer's Python twice | Not built. A bad core repeats its error |
| A witness steps the optimizer on tiny tensors | Not built. It works only for optimizers that we know |
| All ranks must pass the same numbers | Not built. Pipeline stages, ZeRO's partitions, idle experts and per-shard norms all differ |
| Learn which numbers are shared, as for [shared values](voting-on-shared-values.md) | Not built. A host that is bad from the start teaches that none are |
| **Compare only ranks with the same inputs** | Chosen. The key has the settings, the counts of steps, and all that the host read from tensors |

- PyTorch's elementwise optimizers depend on nothing else, so all ranks compare them, across stages, and any difference stops the job.
- For other code, and for clipping, the key also has the weights' names and the order of calls. A difference stops the job if one host would explain it. Otherwise it is the script's.
  If it shows in a start's first update, the shards' shapes are added to the key and the ranks compare again, since the last shard is often smaller.
- Between optimizers' steps only calls that depend on a gradient or a weight count. Otherwise `loss.item()` would give each rank its own key. And their numbers count only if they reach the state, [and not just a log](independent-review-of-the-pytorch-checks.md).
- Nobody is named, as no replay shows the fault. The outvoted rank is a suspect.
- Where no other rank has the same key, as in a job of one rank, the certificate says so.

Two first attempts were wrong. Following values from the gradients lost the trail at DTensor's all-reduce, so a wrong `max_norm` passed; now all that a collective gives counts.
And refining the key by shapes before asking whether one host explains the difference stopped a healthy job with random rates: the two equal shards then made a tie.

A script that divides its sharded gradients by its own batch's length is stopped once one host has a shorter batch, and that host is the suspect. We tried taking every number around the optimizer's step
for the rank's own, once it differs. That job then went on, but so did the two tests in which a bad core gets a clipping limit or a factor wrong, and their wrong weights were saved. So it stays, as a known issue.

Left: with two ranks, a script that gives each its own number from no tensor is stopped, with both as suspects. A compiled optimizer's kernels are not looked into.

## Updates inside the gradient

Checking them would put a dispatch mode round every gradient, which is too slow, and changes some operators' bits. So they are refused (`check/early_writes.py`):
a step of a given optimizer, and any weight whose fingerprint the gradient has changed, unless replicas vote on it. Version counters would not do, as `.data` goes round them.
A weight that is still held is not read again. An optimizer that steps after its step has ended was just as unchecked, and is refused unless replicas vote.

The price is `max_norm`, and a momentum encoder that is updated in the forward pass, on one GPU or under FSDP2. A weight that is perturbed and put back is fine.
So is one that is frozen or in no optimizer, and that the loop writes between micro-batches: Lightning's `on_train_batch_end` does that to a teacher.
At first we forgot that an optimizer may list a frozen weight, and refused such a job.

## Placed copies

`check/placements.py` votes on every weight, moment and buffer along all dimensions on which it is `Replicate`. A rank knows its fellow holders from the mesh, so the term needs no message.
The optimizer's state turned out to matter. In the review's job Adam's first step left the weights equal, and only the moments differed.
A difference in the first update is a `SetupError`, as under DDP. Later the outvoted ranks are suspects.

A plain weight that FSDP2 shards over one dimension may have copies along another, which no placement mentions. It was left out at first, as it may be each rank's own expert; [a review](independent-review-of-the-pytorch-checks.md) added it.
Not tried: NCCL. If two groups add the same gradients in different orders, their copies really differ, and the job is refused.

## Cost

The time inside the three classes, by the thread's own clock, for one step of a Llama of width 512 with 39 weights and clipping. It ran on 3 CPU ranks of an overloaded machine, once each.

| job | step | numbers | early writes | copies |
|---|---|---|---|---|
| DDP | 722 ms | 0.08 ms | 0.06 ms | 0.06 ms |
| FSDP2 | 879 ms | 4.4 ms | 0.34 ms | 0.22 ms |
| FSDP2, `foreach` | 988 ms | 2.0 ms | 0.37 ms | 0.29 ms |

A sound step has no new message if all ranks have the same keys. Otherwise, as in a pipeline that clips, it has one more round on the side channel and one more tally.
