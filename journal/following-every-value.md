# Following every value to an output

**The problem.** Three reviews in a row got a healthy chip named in a PyTorch job, over a dozen ways in all. Each fix
added one thing to a list of what two runs must share ([constants, views, `extra`](what-verify-may-hold-against-a-chip.md)), and each
next review found its neighbour. Three cases were still failing: operands swapped in `verify`, terms added in another order on one
replica, and a step that edits a tensor of its own. A kernel that differs only on rare numbers was a known fourth.

The list was the mistake. The question is what an output *can* depend on, and that has a short answer: the
operators before it, their arguments, the random state, the switches that choose kernels, the kernels' code, and writes that go past the dispatcher.

## The course

| option | |
|---|---|
| Add the order of operands to the running hash | On paper. It fixes two of the three, and leaves outside tensors to a second mechanism |
| Hash the tape's program in every step | On paper. Logging the loss between gradient and update would give each replica its own course, and no vote would name anyone |
| **A graph of storages, hashed back from the outputs** (`flow.py`) | Only what reaches an output counts. Whatever is read and was neither given nor made is fingerprinted |

We had refused to fingerprint outside tensors, to save a pass over a frozen teacher, and asked the disputed step's tape
whether it read one. That guarded only `verify`, and missed a tensor that the step had replaced. The pass is now paid, and such
jobs can have a chip named again. Views no longer need hashing, since each operator notes where its operands lie.

The graph is not free. On a tiny transformer an operator takes 11 µs bare, took 50 when watched, and now takes 127 (best of 60 steps, one core).
That is nothing beside a CPU's products at width 2,048. On a GPU it is time on the host, which only large operators hide.

A proof now compares only the bits, and the course decides only who may be named. Otherwise each thing added to it would be one more way to refuse a sound proof.

## The kernels' code

No trial on other numbers can tell a defect from a kernel that differs on rare numbers. Our own test showed it, and we had not noticed: its
"defect" *was* a custom kernel that differed on one number, and it demanded a naming. That job must now name nobody, and the defect has moved beneath one of
PyTorch's own operators. A custom kernel that is not quite repeatable, as with atomic sums, is the same trap for a chip that does not repeat its result.

| option | |
|---|---|
| Hash the custom operator's source | On paper. It misses globals, the environment and kernels compiled at run time |
| Never name a chip in such work | On paper. Most large jobs have a custom attention |
| **Name it only if the screen failed one of PyTorch's own operators** | That is evidence against the chip whatever the custom code does |

For PyTorch's own, hosts now compare the builds of the loaded libraries, and the dispatcher says whether anything has replaced a kernel.

## Writes past the dispatcher

`Tensor.numpy()` leaves a mark: the storage can no longer be resized. Such memory is never trusted to be unchanged. Our injector left
that mark on what it damaged, which no faulty chip would, so it now reads a copy. A raw pointer leaves none. A `TorchFunctionMode` would see `data_ptr()`, but FSDP2
calls that too and C++ does not need it (on paper). It stays a documented limit.

Replicas had no guard against a write through `.data` after the update, since all would make it alike. One rank alone would have been named. All jobs have the guard now.

## It was not closed

We took that for the whole class, and an independent review got a healthy chip named in eight more ways within the quarter hour. None broke the graph's idea. Each
was something that the dispatcher does not say, or a place where we had not asked it.

| what was unseen | now |
|---|---|
| Collectives and batch norms write tensors without declaring it | Both are known by name |
| A subclass with no dispatch of its own was taken for a wrapper | We ask whether it has one, and not for its type |
| Under `inference_mode` attention arrives whole, and picks its kernel by a switch | Such operators are taken apart first |
| A kernel was replaced only while the step ran. A custom operator with a sparse argument was left off the tape | The tape marks custom code as it runs |
| Another thread drew from the generator just before the kernel | The state *after* each draw is on the tape and in the course |
| Another thread clamped a gradient | Its version grew by more than the writes that we saw. Through `.data` it would not, so this is still a limit |
| A collective's kind of reduction | It is in the course |

It also got **a wrong `clean`**, which was older: tensors in *lists* in an optimizer's state, as Shampoo keeps, were never fingerprinted. The state is now walked
in full, and what cannot be is refused.

The graph had cost namings too. Averaging the loss before the update gave each replica its own course, so replicas now vote on the final state alone first.
And `logits.numpy()` for an accuracy puts a faulty chip's wrong bits into its course. We kept that: only a print taken as the memory is lent
could show that NumPy wrote nothing, and that takes patching `Tensor.numpy` (on paper).

## A second review looked beside the step

It found no more holes in the course, but three healthy chips named by what a script does *around* it. A `FlopCounterMode` around the call popped our
mode as it left. A weight cast down and back got its old address again, so we now compare storages. And we had just let replicas write through `.data`, for
validations with averaged weights, without putting that in the course. The guard now fingerprints the state at the first such write, and only a changed bit counts.

Its worse findings were `clean` checkpoints that did not give the job back. The arithmetic was right, but the files lacked something: the strides of a
fused optimizer's moments, gradients that awaited an update, state that belongs to no weight, a module's extra state, or a second optimizer's moments. Others
could not be loaded at all, over a learning rate from NumPy or shards in `extra`. Our tests had only restarted jobs that we wrote ourselves. Each is now saved or
refused, and every checkpoint unpacks its own settings before it is written.

## A third found more that a restart left out

No healthy chip was named. But it found six more things that a step leaves for the next, such as a gradient that is 0 and not `None`, a buffer
that begins as `None`, and moments that are sharded otherwise than their weight. Each kind of tensor had its own guess at a layout; now `layouts.py` writes it down for all.
The worst was FSDP2 with its reduction turned off for a whole step: our trial runs added to the gradient that it held back, which changed the job. That is refused.

We had also taken the replicas' vote to see any bit of an update. It does not if they split the work, as distributed Muon does, for
then one's error reaches all alike. We first asked the graph whether a collective's result reaches the state (8c54db2), and missed one that goes by `.item()`. Now
it is enough that a replica *sends* the others something worked out from its gradients or state. From then on the update is done twice, as a shard's is.

Unlike the course, this is still a list. State that a script keeps where we do not look is lost in a restart, as it is without the audit, and no proof can show that.

## The fourth found the verifier's own memory

This one needs no odd script. A bit that changed in a *verifier's* gradient, between its fingerprint and the tape's copy, put wrong inputs on a tape that claimed
the right ones. Every witness then outvoted the healthy original. We had checked the verifier's arithmetic, and trusted its memory. An update's inputs are
now fingerprinted after they are copied, and a gradient counts against the original only if the verifiers get the same twice.

Its repeat found no wrong naming, but four failures. A split update that is then clamped through `.data` had no check, and is refused. `verify` gave up when a rank
that begins by receiving differed from its first turn, though its source was the culprit. A rollback just after a sample's replay lost the case, so a sample whose screen failed is now kept first.
The fourth was a drill whose fault fell in attention. It had passed on the draw of one call in four, and failed at one in 16. No level but `full` promises to see that, so its fault now strikes a product.

## What we found on the way

`weight.data` within an update raised a `TypeError` from our dispatch mode, so many hand-written optimizers could not be audited at all.

We suspected that an array from NumPy, which is aligned to only 16 bytes, could change a product's bits against a witness's aligned copy. Thirty
shapes and operators at five offsets showed no such thing on our Xeon. MKL's manual allows it, so a tape now keeps the offset.
