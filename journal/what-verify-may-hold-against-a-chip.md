# What `verify` may hold against a chip

[The second review](independent-review-of-pytorch.md) got healthy chips named with no fault anywhere. Each time
something that a step depends on differed between two runs, and the audit had not seen it: the batch, an
operator's argument, or a kernel. We had listed what to compare, and let the rest pass. Now the rest is refused.

## The batch

Unknown objects got no fingerprint and no copy. `batch.py` walks a closed list of containers, and raises a
`TypeError` for anything else. Walking every object's `__dict__` was the other option. It was not built: it
would reach loaders and tokenizers, and still miss what an extension keeps in C.

Reading that code showed a second hole. Each tensor was cloned by itself, so inputs and labels that are views of one
tensor no longer overlapped in a second run, and masking one in place gave another gradient. A second run now
gets the same memory, with the old values put back. A sound step still pays for one copy.

We took that for the whole class, wrongly: the review then edited one row of a table that the step reads without
being given it. Fingerprinting such tensors would cost every sound step a pass over, say, a frozen teacher. Instead the
disputed step's tape shows whether it read one, and then nobody is named. Such a job can still be proved `clean`.

## Code and kernels

The course now covers every constant argument, also strings, types and lists. That alone would not do: it leaves out
views, and cannot see inside a kernel. In training two chips can compare kernels, but under `verify` the original is gone.
So the rule is that the verifier's operators must have matched the trail before they count against it. Noting them, and the
wider course, took a watched operator of a tiny transformer from 23.7 to 24.8 µs (best of 60 steps, on a busy machine).

The review proposed to name nobody in a proof's first step. That would lose every fault just after a proved
checkpoint, even under DDP. So a rank with the same course that matches further in the same step counts too.
It replaces the guard for lone stages, which went by the number of operators and failed for a stage on two ranks.

## Sums

`verify` blamed the original's sum unless a second run of its own differed. Where there was no second run (step 1,
a lone stage, an update), that held vacuously, and one slip of the verifiers tainted a sound run for good. Now it
takes a second run, and collectives that have matched before. The price is that a really wrong sum in those places
is not recorded. No later checkpoint can become `clean`, and [they are now withdrawn](verifying-a-framework.md#one-verifiers-word).

## A proof that was written wrongly

A proof counted once its manifest existed, which is before it is read back. Removing the manifest after a
failure would leave a window for a crash, so a proof now counts by a file that is written last. We tried proving the
same checkpoint again: the service keeps that path tainted, so the error says to verify a later one.

`test_torch_batch.py` and `test_torch_verify.py` hold these cases.

## Five more ways to name a healthy chip

A last review found these; each is a case in `review/torch_cases`.

| case | fix | price |
|---|---|---|
| `OtherLibraryClipsInUpdate` | The course is among the inputs of a replica's claim | A faulty replica that also takes another course is not named |
| `TruncationChangedBeforeProof` | Views and their constants are in the course | One more hash for each view; not timed |
| `TableInExtraChangedBeforeProof` | Only tensors in a `state_dict` of `extra`, and a scaler's, count as known | |
| `TableClampedAndChangedBeforeProof` | An operator's write no longer excuses a read of older bytes | A step that reads a scratch tensor's old bytes names nobody in `verify` |
| `ExtraEditedInStep` | The tensors that `extra` saves are among what a chip is given | A `state_dict()` and a pass over them in each step; not timed. Restoring them would take a copy too |

## An error that the update rounds away

A proof once let any step pass that reached the logged state. On a Xeon, a test's lowest-bit errors all vanished in the update, so the proof
succeeded, rightly, and the faulty chip went unnamed. AMD's kernels had hidden this. Now the witnesses' word names the chip in such a step too, by the same rule.

## The script's own variables

A verifier cannot tell a fault from a variable that differs, since the original process is gone. So each step's log has a hash of the script's small variables.
Our first rule was that any difference in it excuses the step. A review showed that wrong twice: it missed a number in a nested list, and one timer excused every fault, so
a corrupt checkpoint stayed on offer. Now the hash walks containers. Any difference still rules out a name, but one that earlier steps survived no longer keeps checkpoints on offer.
Naming only when both runs began at the same step would need no walk. But `--follow` could then never name a chip.
The next review hid the number in a namespace, a class and a module. So the walk now follows one rule: any attribute, of any object, whose name the script's code uses.
That narrows the hole and does not close it. Closing it takes a verifier that starts where the original's process did, which may be weeks back.
