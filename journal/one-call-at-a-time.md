# Checking one call at a time

## The problem

The first PyTorch engine (8223030; last at 471d3f5) followed every operator in Python, knew a formula for each, and sent witnesses a tape of the whole step.

| | how we knew |
|---|---|
| It added 120 to 240 ms of Python for each layer: 10 s or more to the 6 s step of an 80-layer model | `make python-time` |
| It refused `torch.compile`, master weights and ZeRO | A trial as a new user |
| An operator without a formula passed unchecked. In a mixture of experts 0.08 became 2.7e37, and later checkpoints were `screened` | The same |
| It missed most values that changed between two operators | With an injector that strikes at rest, it caught 72% of flips in a dense model, 67% in a mixture of experts, and 50% with float8 |
| It named by comparing two runs of the script, so it had to prove that both took the same course. Reviews found some thirty ways round that proof | [Their journal](independent-review-of-pytorch.md) |

## Options

| option | |
|---|---|
| Tune it | On paper. The cost and the special cases both come from the design |
| **Shadow a whole layer,** taking products from the first run, with fingerprints between layers | Our starting design, tried only in throwaway trials. It hashes least, and for compiled code needs little Python. But eager code needs a tape with all its aliasing; every product must be copied, since Inductor reuses its buffer; FSDP2 frees a layer's weights before a late flag is read; and a layer whose two runs differ does not say whether an operator erred or the script wrote between two of them |
| **Shadow each call at once,** with a seal on every storage | Built, and kept. The evidence is one operator and its inputs, still at hand when the check fails. A compiled kernel is a call like any other |

We did not build both shadows, so the choice between them rests on reasoning and not on figures. We chose the second for its rule of naming. Each call has a
work number and a result number, and every dispute is two results for one work: in the shadow, a sample, the replicas' vote, `verify`, and a peer's mirror. Nothing
compares two runs of a script any more, so the flow graph, the tape, the preflight's trial runs and the comparison of kernels on nearby numbers all went.

**The price is time.** Every value is hashed when it is written and each time that it is read, and every call pays Python's fixed cost.
The cost (`docs/pytorch-cost.md` at 9d861bf) has the figures, and [another entry](making-the-shadow-cheap.md) the attempts on them. If they cannot be brought down, a layer-wide
shadow for compiled graphs is the thing to try next, with single calls kept for the inquest.

## A change at rest: the chip, or the script?

A bit that flips in memory and a write through a raw pointer leave the same broken seal. The old engine named the chip, and documented the risk.

| option | |
|---|---|
| Never name for a broken seal | On paper. Safe, but memory faults are real, and would never get a verdict |
| Name unless it comes again in a second run | On paper. An update cannot be run again, and a thread's write need not repeat |
| Patch `data_ptr` and `numpy` | On paper. Extensions and other threads go round Python |
| **Set the storage's copy-on-write flag between calls** | Whoever takes a writable pointer, from any thread or language, clears it. With no second reference it copies nothing, and costs 0.8 µs |

We thought that was the whole answer. [A review](independent-review-of-the-shadow.md) named healthy chips within ten minutes: with a pointer taken before the audit began,
one kept by a custom operator, and a thread that wrote while a call had the flag down. So whatever a custom operator touches is lent for good.

We then added a second condition (5f6051d): the change must be single flipped bits, as software writes other numbers. It was wrong both ways. A kept pointer
that flips a sign still named a healthy chip, and a zeroed cache line named nobody, in 3 of 21 random drills. So we took the option that we had dismissed, as well:
`data_ptr` and DLPack are patched from the import on, and another thread's operator shows in the version counter. The test for single bits is left for step 1, where an
extension's old pointer would first show. A writer who avoids all of these does just what our own injector does, and no audit could tell them apart.

The patch also mended a silent miss. FSDP2 compares its weights' addresses before the first step, which had lent them all, so no fault in a sharded update was ever named.
A change in a large state that has no spare copy still makes a lone suspect, and no verdict.

What witnesses replay in such a case is the call that read the value, with the inputs that were sealed. If no call has read it yet, that is only the read itself.
There they add little: the real evidence is the spare copy that matches the seal.

## What we got wrong

- **Small products were only run again,** as that is cheaper than a checksum. Drills use tiny models, and a fault that repeats passed both runs. Now they get both.
  That showed the checksum failing every product with a single column, which is now only run again.
- **A product's result included a digest of its unrounded sums,** so that an error hidden by rounding would still name its chip. Whether there are such sums
  depends on a probe of the kernel, so two healthy chips might have differed. Now the chip repeats the product, and is named if it passes the checksum that it had failed.
- **FSDP2's `all_gather_copy_in` writes an argument without declaring it.** We sealed its output, which was its input, and so hid a flip. It is now taken apart into its copies.
  The backward pass of an LSTM does the same to its workspace.
- **Replicas' votes stood in for the shadow of any kernel that they had agreed on before.** An update that one replica computes for all then went unchecked.
  Now only calls inside a `torch.optim` optimizer are left to the vote, and the vote covers those calls' results, not only the state.
- **A result was fingerprinted with its neighbours in the same block,** which saved a pass. An all-reduce that was filling the other half of a bucket made the shadow differ, and named a healthy chip.
- **A second result for the same work replaced the first in the log.** Activation checkpointing thus hid a wrong forward pass from `verify`. Now it is an alarm, and a free check.
- **Buffers, pending gradients and the batch had no seal** until a call first read them.

## What we gave up

- The old screen's formulas saw a large error in an elementwise operator even if the chip repeated it. A shadow does not.
- A chip that is wrong alike from step 1 is pointed at, and not named. The old engine named it only because the injector spared its re-checks.

## Size

The package was 6,169 lines, and was to shrink. It did not: it had 7,187 lines when this engine replaced the old one. The checks themselves got smaller, as no operator
has a formula. But the same change took in compiled kernels, any optimizer's state, checkpoints that no rank gathers, and products of three more types.
[The peer](what-a-tape-cannot-show.md), GPU kernels and the frameworks have since brought it to about 12,900.
