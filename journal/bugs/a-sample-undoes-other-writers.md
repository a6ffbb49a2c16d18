# A sample undid what a thread or a signal's handler had written

**How it showed.** A trainer's prefetching thread set `self.next_batch` during a replay, and the job trained on the old batch twice. A handler's `self.preempted` was cleared. Found by an independent review of PyTorch loops.

**Cause.** The snapshot that each rerun begins from put back every attribute of the script's objects, whoever had written it. That came before the look for other threads' changes.

**Fix.** Handlers are put off until the reruns are undone. The walk also tells the snapshot what other threads may write: the variables that their code binds, and the containers, tensors and generators that it names. Those are left alone, and a change in one ends the job's reruns. So does a thread whose code draws from a global generator, which every rerun sets.

**Test.** `tests/torch/test_other_writers.py`.

**Cost.** A handler runs late by the length of a sample or an inquest. With other threads, each look through the function's objects takes one more, short, walk.

## What puts state back

`Snapshot.restore` (variables, cells, containers, tensors, generators), `Attributes.put` and `Reach.restore` heed the rule. The loop's own changes between micro-batches are redone only if none is a thread's. The batch, the gradients and the model's buffers are the step's own, and are always put back.

## Rejected

Leaving alone all that a thread *reaches*. A thread with `self` reaches everything, so what a replay of another rank's batch appends to a list of the trainer's would stay.
