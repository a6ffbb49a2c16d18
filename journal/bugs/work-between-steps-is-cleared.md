# A look back clears a step whose batch or rate the chip got wrong

**The problem.** A replay takes the batch and the weights from the log. So an error that the chip made between two steps matched itself. The first guard looked only for products, and kept the doubt only if they came before two steps in a row. It cleared noise that was added to a batch, an encoder that ran now and then, and a rate that a script cut by hand after an evaluation. It also kept the doubt for an evaluation in every step.

| option | result |
|---|---|
| Keep the doubt for any work between steps | No job is cleared: on a CPU even `torch.randn` for a batch is the chip's work |
| Run that work twice | It doubles an evaluation, and misses an error that repeats, which is the reproduction's |
| Log all of it, and replay it | Exact. But an evaluation has about 300,000 operators at 80 layers (a count, not a measurement), with gathers and compiled kernels. Not built |
| Follow storages to the batch and the state | Exact for tensors, but it ends at `item()`, and still doubts `randn` |
| After `item()`, watch whether the rate changes | Unsound: a wrong score can suppress a cut. And a formula changes the rate in every step |
| Have `item()` return a subclass of `float` | `math.exp` drops it, and the script's own files would get our type. Not built |
| **Follow storages, log small calls, and read the source for the rest** | Chosen |

A dispatch mode is on outside micro-batches, while a job has a log. It marks each storage with the calls that it came from. A small call is copied, and is logged only once a batch, the state, another rank or Python gets its result, so no flow in Python matters for it.
A call that reads a weight, or over 1 MiB, marks its results as not replayed. If Python reads one, the source had to show that the number ends in a report. [That rule was later dropped](a-wrong-score-that-stops-training-is-cleared.md).

A checkpoint of step k may hold what followed that step, and step k + 1 may never be logged, as when it names the chip. So the record of update k and that of gradient k + 1 both have what lay between them. Holding back the first record until the next gradient worked too, but a job that was killed after a checkpoint lost that step.
The old guard against late writes to a shard missed one before an unlogged step, and left out jobs with master weights. The replay of updates shows both, so it is gone.

A wrong guess: the mode first lay at the bottom of the stack, where a script cannot remove it. The campaign's faulty chip is a mode itself, and would have flipped its bits after the fingerprint.

## What a review found

An independent model got nine wrong clearances from the first version.

| the value's way | rule |
|---|---|
| Summed over ranks, and then into the gradients, as a count of tokens is | The update may read no unreplayed value that ranks have shared |
| Out of a function with `@torch.autocast`, which passed for the loss scaler | Only the scaler's file counts as the update |
| By a pickle or DLPack, or as the length of `nonzero` | These are reads, and the function that makes them must be on the list |
| Through a file | A saved tensor steers if the source loads anything |
| Into `self.weights` of a sampler | An attribute steers if a base class, or another file of the script, names it |
| By an exception that a `try` catches | The value decides that whole `try` |
| To `GreedyLR`, or within a trainer that pip has installed | It counts as a plateau scheduler, and any package that starts the audit as the script |

It also found that a wrong norm from `clip_grad_norm_` could reach a rate, so replicas' norms are now compared. And no step after an evaluation under FSDP2 could be replayed, since the root's weights were gathered already. The log now says so.

## What it costs

- The follower took 1.4 ms of a step with 8 weights, and 5.8 ms with 300 (10.3 before an optimizer's reads were passed over). It added about 25 µs to each operator of an evaluation. That is one thread's processor time, in one run each on a busy machine.
- A reported value that passes through a function that is not on the list keeps the doubt too. So does a script's own early stopping. We let a `break` from the audit's loop pass for a while, until a wrong score ended a job early and was cleared. Once a value has been read, the script's `load_state_dict` keeps the doubt too, as a score may have chosen that file.
- Steps that 0.4.0.dev8 logged can still be found wrong, but are no longer cleared.

## What is still not seen

Work that is not followed [now keeps the doubt](unfollowed-work-is-cleared.md). If a framework reads the value, only the files of the script that are on the stack are searched, for `metrics`, `logs` and three more names.
