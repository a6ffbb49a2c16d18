# Restarting on other ranks, and proving it in stretches

## The problem

After a naming with no spare, a job must go on with fewer ranks. A loop of one's own was refused
there, and `supervise` called a person. `verify` has one command, so it could not cross the change.

## Loading

A restart is checked by the first tally, which compares the state's fingerprint with the lineage's.
That fingerprint depends on the sharding, so it is of no use on other ranks.

| option | outcome |
|---|---|
| `torch.distributed.checkpoint.load`, which reshards | Not built. It unpickles the metadata freely, and checks nothing that it copies |
| A fingerprint that does not depend on the sharding | Not built. It would change every stored lineage |
| Compare each piece with the fingerprint in its file's index, as it is copied | The first version. What changed a weight between then and the first tally became the run's state, though an ordinary restart refuses that |
| **The same, and compare each piece again after the first tally** | Chosen. A rank reads only the chunks that overlap its own, and hashes its share of the old files |

Small state is per rank, and cannot be cut anew. A new rank takes that of its number modulo the old
count. The first version told what was each rank's own by comparing a rank with its neighbour. By
reading, that misses the ranks that are gone, and an optimizer of which each rank holds a part: every
tensor of a `ZeroRedundancyOptimizer` has one copy, and so looks shared. Now every old rank's small
state is read by some new one, and one all-reduce finds what differs.

A new rank's random generators would repeat another's, so they are seeded anew from them, but only
those that differ between ranks: one that all share must stay shared. The seed depends on
`rank // old ranks` and not on the rank, so that a tensor-parallel group that shared a generator
has heirs that do too.

Any other value that differs may be a position in the data. The first version only warned unless it
could be iterated, but a plain counter is a position too. So all of them need the user's consent.

Checkpoint 0 of another number of ranks is not loaded. Nothing is lost, and a proof from step 0
begins with what the script builds, which may depend on that number.

A framework reshards by itself, and its tensors are compared with its files. That too now comes
after the first tally. The check of numbers that only some ranks have loaded rightly, such as a
learning rate, used to be skipped here, and a misread rate then tainted the run at its first vote.

## Proving

A proof needs the run's own ranks, script and kernels. So it ends where a restart changed one, and
the next loads its clean copy just as the run loaded the original. The step log has the fingerprint
that the run took after resharding, and the verifier must reach that too. So the resharding is
repeated on other hosts, like any step.

| how the command learns the stretches | outcome |
|---|---|
| It reads the step logs | Not built. Their format would have two readers, and they do not say how many ranks the command starts on a host |
| **The job refuses, and leaves the first stretch's end, its ranks and its own** | Chosen. The ratio gives the number of hosts. It costs up to two launches that do nothing for each stretch |

## Supervising

`--need-at-least` is off by default, since only the user knows whether the batch size and the data
allow it. A lone suspect is still kept in preference to shrinking: it may be healthy, and only more
evidence can tell. A look back needed no change, as each attempt's log has its own number of ranks.

## What was run

On CPUs, with 2 to 4 ranks:

| job | result |
|---|---|
| `Audit` with DDP, FSDP2 and HSDP, from 4 to 3 to 4 | The same weights and moments after each load, and all three stretches proved |
| DDP and FSDP2 folders that bf99e795 wrote on 4 ranks | Went on with 3. One `verify --hosts` proved both stretches |
| FSDP2 under `supervise`, with 4 hosts and no spare | Went on with 3. A look back cleared the named chip's steps, or found its earlier error and sent the job back |
| `Trainer` with FSDP2, Megatron-Core and TorchTitan, from 3 to 2 and to 4 | Kept their doubt, and were proved. TorchTitan's own loader refuses, so it was excluded from loading |
| Lightning, the same | A verifier on more ranks crashed, as it looked for its rank's scores in the clean copy. It now takes them modulo the count, as the run does |
| DeepSpeed ZeRO 1 | DeepSpeed refuses by itself. Its universal checkpoints were not tried |

## What is left

- Every rank parses all of `.metadata`, which grows with the job.
- A DTensor in `extra`, such as a sharded average of the weights, is refused. So is an optimizer's sharded state
  that has no weight's shape, as Adafactor's.
- A job that has shrunk lacks the hosts to prove its earlier stretch. Without a replay log, `supervise` then repeats those steps.
