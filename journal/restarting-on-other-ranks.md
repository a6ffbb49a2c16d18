# Restarting on other ranks, and proving it in stretches

## The problem

After a naming with no spare, a job must go on with fewer ranks. A loop of one's own was refused
there. And after any edit of the script, `verify` refused both versions and gave no way on.

## Loading

A restart is checked by the first tally, which compares the state's fingerprint with the lineage's.
That fingerprint depends on the sharding, so it is of no use on other ranks.

| option | outcome |
|---|---|
| `torch.distributed.checkpoint.load`, which reshards | Not built. It unpickles the metadata freely, and checks nothing that it copies |
| A fingerprint that does not depend on the sharding | Not built. It would change every stored lineage |
| **Compare each piece with the fingerprint in its file's index, after it is copied** | Chosen. A rank reads only the chunks that overlap its own, and hashes its share of the old files |

Small state is per rank, and cannot be cut anew. A new rank takes that of its number modulo the old
count. Its random generators would then repeat another rank's, so it is seeded anew from them, but
only in generators that differ between ranks: one that all ranks share must stay shared. Whatever
would lose a part (a rank's own weights, shards in `extra`, unused gradients) is refused. A data
loader's position only gets a warning, since a refusal would stop nearly every real job.

Checkpoint 0 of another number of ranks is not loaded. Nothing is lost, and a proof from step 0
begins with what the script builds, which may depend on that number.

## Proving

A proof needs the run's own ranks, script and kernels. So it ends where a restart changed one, and
the next loads its clean copy just as the run loaded the original. The step log has the fingerprint
that the run took after resharding, and the verifier must reach that too. So the resharding is
repeated on other hosts, like any step.

## What is left

- Every rank parses all of `.metadata`, which grows with the job. It was run only on 2 to 4 ranks.
- If a chip errs between the check of a piece and the first tally, the proof is refused, since its
  logs do not join up. It withdraws nothing.
- `verify --follow` has one command, so it stops at a change of ranks until that stretch is proved.
- A framework's retention may delete the checkpoint that ends a stretch, which its proof needs.
