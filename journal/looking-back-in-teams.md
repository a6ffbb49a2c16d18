# Looking back where a replica has several ranks

**Problem.** Large runs use tensor, pipeline or expert parallelism, and had no log. A rank's step needs its partners' activations.

| option | result |
|---|---|
| Log what each rank receives | Its size goes by tokens and layers, and it does not pack. Not built |
| One process runs the ranks by turns | Every collective would need a switch between scripts |
| **So many replayers make a team, with real groups inside it** | Chosen. The log gains only each rank's list of partners, and hashes no activation |

A collective is between partners if it is of a kind that moves activations, or if its group has no two ranks with the same weights. A replica is the closure of those lists, so no mesh or framework is asked.
The whole team's outcome is compared, since a wrong message may show only in a partner's gradients. The closure is checked again in each step: what went to a rank outside the team would never be compared.

Teams form by the launcher's `RANK`. Seats taken by whoever comes first would spread a tensor-parallel group over hosts, where a library may add in another order.
A result counts only if no member is in doubt, and two teams confirm an error only if they share no host.

Experts and dense weights are shared by different ranks, so a rank's weights now fall into sections. Gradients that go into no sum are compared as the run left them. Before, a job of one rank had only those that autograd gave.

## Frameworks

Lightning's log is off if a callback has a hook around the backward pass, which no replay calls.

Megatron sums its gradients itself, and may then work on the sums, which the log lacks. We follow each sum from its arrival to the end of the run, and clear a step only if it is unchanged.
Sequence parallelism, a loss for each token and embeddings that stages share all change it, so those jobs turn their log off in step 1. To cover them, that work would have to be done twice, as it is for FSDP2.

## What gloo did not show

Reading NCCL's source showed three traits that a team had lost. A fake group sends a batch's messages singly, on which two stages can deadlock, so batches are rerouted to the team's real group. A group's options can change a sum's bits, so they are kept. An answer's future must know its device to order streams.
A group from `split_group` was fake even within the team. Tests cover that and the batches, on a backend that imitates NCCL. The other two need GPUs.

## For a large model

A replayer had moved the whole model to its device, and unpacked it on one core. For 70B weights that is 140 GB and, at 550 MB/s, over four minutes a step.
It now keeps the model on the host, and unpacks large slices on all its cores. Neither has been timed. Under expert parallelism every member still unpacks all experts.
