# A rank with other settings, or a thread's write, got a healthy chip named

**How it showed.** Rank 0 turned on the flushing of denormals after the start, or had a weight in another group of its optimizer, and was outvoted. A thread wrote the batch or a weight just after a product had read it. A thread of `_thread` wrote a gradient during the update. Found by an independent review of PyTorch loops.

**Cause.** A ballot's inputs were only tensors and the values of settings. A failed product's inputs are copied after it ran. Only `threading`'s threads were noted.

**Fix.** A ballot also has its *manner*: kernel switches, autocast, compiling, the optimizer's class, groups and settings by name, and the tensors' layouts. A rank outside the majority has other work, and is a suspect whose message says what differs. A step with a closure has no ballot, and runs its operators twice. A product's one-off names nobody if one of its own operands is memory that may have moved: a batch or weight that did, or, while another thread ran, a tensor that changed or that the thread reaches. Threads are also found by their frames.

**Test.** `tests/torch/test_unlike_inputs.py`.

**Cost.** Each step lists the threads four times, and a ballot reads each weight's layout. A script that has another thread, and writes its batch in place, gets a suspect for a one-off in a product that reads that batch. The digest of a majority's work is unchanged, so saved votes still reopen.

## Every way to a name

| way | what shows equal inputs and settings |
|---|---|
| A product fails its checksum, or a call gives two results | The call's work has its switches, and witnesses with others abstain. Its operands must have stood still |
| A sampled or traced call differs | The same. The work is hashed before the call |
| A recomputed result differs | The operands' fingerprints and the switches are in the claim. Those operands must have stood still |
| Replicas outvote an update | The ballot, its manner, and no other thread |
| A saved case is reopened | It is saved only if nothing excused it |

## Rejected, and left

Excusing every product's one-off once any argument had changed would leave a script that shifts its labels in place without names. Excusing them whenever a thread runs would do that to most jobs.
Left: a write by native code, or by a thread that `from _thread import start_new_thread` starts and that ends within one update; one by a signal's handler in the middle of an update; and an activation that another thread writes.
