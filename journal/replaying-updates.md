# Replaying updates

**The problem.** A sharded update runs twice on its own chip. A test had that chip get a square root wrong in both runs, and a look back cleared the step, since it replayed only gradients.
We had [dropped the replay of updates](what-a-clearance-claims.md) as too large. But a step may be cleared only if all that it left was compared.

## What is replayed

| option | result |
|---|---|
| Keep the doubt in every sharded job | Sound, but FSDP2 is the usual job, and it would redo all its steps |
| The replayer calls the script's `optimizer.step()` | Not built. Clipping, schedules and scalers are in the loop, which a replayer does not run, and each framework has its own |
| Replay from a checkpoint's state | Not built. It ties stretches of 32 steps to checkpoints that may be pruned |
| **A tape of the update's operators, with the bytes that they read and did not make** | Chosen. One rule served FSDP2, ZeRO, Megatron's flat buffers, tensor parallelism, master weights and clipping, with no code for any |

The state goes with the tape once in 32 steps. It must have the fingerprints that the step before left, so a stretch needs no other, and still nothing rests on the chip's word.
A write that the tape misses makes the replay differ, which keeps the doubt. The danger is the reverse: to take the chip's own work for an input. So:

- Only the bytes that a replayer lacks are logged, and never a whole view that overlaps a result.
- A gradient counts only while it has the flag that any unseen writer clears.
- A small tensor from outside the update may reach the state only if another host had the same.
- What is sent is compared. A wrong partial norm leaves all ranks alike, so nothing else would show it.

A rank whose replica on another host makes the same update needs no tape. Equal states are not enough for that: ZeRO with plain SGD has them, and only one rank computes each weight. So a collective with that replica, on anything that follows from the gradients, ends the exemption.

A difference only keeps the doubt. To call the step wrong would take a control and a second host, and would save nothing: the job goes back to before that step either way.

## Where it is replayed

These are predictions for 70B weights on 4,096 ranks, with a tenth of 30 TB on each host.

| option | bytes a step | reach |
|---|---|---|
| No updates, as before | 31 GB | 25,000 steps |
| Tapes in the log | 337 GB | 2,300. That was the first version, and a look back may need 20,000 |
| The same without the second copy, and with packed exponents | 290 GB | About 5,000. Not built |
| **A rank on the next host plays each tape at once, and logs its verdict** | 31 GB | 25,000 |

A neighbour needs room for a second state, which is 205 MB there, but more than all the rest in a job of two ranks. So both are built, and sizes choose between them.
It plays on the job's own thread, since the fingerprints' kernels belong to that. It is two steps behind, so a checkpoint waits for the last tape. Otherwise a crash just after one would leave a gap that no look back could pass.
No GPU has played a tape yet.

## Wrong guesses

- We took every functional collective for a send. One only wraps a result that has yet to arrive, so the tape had a norm from before its sum, and no clipped job was cleared.
- We compared replicas' averages of weights too. Ranks already vote on those before each checkpoint.
- We took equal states for all that twins must share. A review summed a wrong norm over ranks and set the rate by it, and every step was cleared. Twins now also compare the small values that the update hands on. To call those unreplayed would have put every job in doubt that skips a step for a large norm. PyTorch's own norm is [also compared between steps](bugs/work-between-steps-is-cleared.md), since a script may take it after the update.
- A watched write to one gradient excused its whole storage, and so an unwatched write to the next gradient in it.

## Left

The sums over ranks are not replayed. Nor is an update that is compiled, draws random numbers, or writes by another library's raw kernels: without replicas its steps stay in doubt.
A neighbour that finds a difference tells only the log, though it could raise an alarm.
