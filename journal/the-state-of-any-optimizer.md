# Finding the state of any optimizer

**The problem.** We took the state to be the model's parameters and `optimizer.state`. So master weights,
ZeRO and optimizers around others were refused, Accelerate's wrapper raised an `AttributeError`, and
torchao's int8 weights crashed the process, since we hashed the memory of a tensor that has none.

| option | |
|---|---|
| `state_dict()` | It copies, it is a collective under ZeRO, and Lookahead's often leaves out its slow weights or its count. We need the live tensors in every step |
| An adapter for each library | A list of cases, which says nothing about the next library |
| **Read it where it lives** | Walk the optimizers that an optimizer holds. Take what they train, their `state`, and their attributes that are numbers or collections of tensors. Open subclasses with `__tensor_flatten__` |

With no code for either, DeepSpeed 0.20 (ZeRO 1, 2 and 3) and Megatron-Core 0.16 (bfloat16, with and
without its distributed optimizer) then came back bit for bit on three CPU ranks. That was tried by hand, with the state and
its checkpoints alone, and not under the audit's checks. Listing an 80-layer model's 2,892 tensors takes 6 ms.

## What the real libraries taught us

- **torchao's float8 weight gains a part after the first step,** its precomputed scale. A restart must make
  that part before loading it. Made as a zero it vanished again, since the class tests `if scale:`. New tensors now hold ones.
- **DeepSpeed keeps tensors on the meta device** to remember shapes, and a view of its flat weights for
  each rank of the job. The first crashed the fingerprint, and the second stored the weights a third time, in pieces that grew
  in number with the job. Both are left out.
- **ZeRO 3 trains nothing between steps:** its `param_groups` are empty, and its state is filed under tensors that only an attribute holds.
- **A dict with numbers for keys is never restored,** since those may be `id`s from a process that is gone.
- **DDP adds in another order in a process's first step,** before it rebuilds its buckets. Our first test
  blamed the checkpoint for that. A restart is bit for bit only if a trial run comes before it.

## What replicas must hold alike

A tensor wrongly called replicated could get a healthy chip outvoted. One wrongly called a rank's own only
loses the vote, and is still checked on its chip. So every doubt goes the second way: masters, the state of an optimizer that lacks
some weight, and state in another shape than its weight. The cost is that one unused trainable weight takes
all optimizer state out of the vote. A rank decides alone, so the vote must also compare the names.

## What is still out of reach

An object that an optimizer holds and that is neither an optimizer nor a collection of tensors, such as a
dynamic loss scaler, is not saved unless it is in `extra`, and nothing says so. Refusing every such object
would refuse every framework, whose optimizers hold timers, configurations and process groups.
