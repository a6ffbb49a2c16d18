# The step log keeps a summary of each claim

## The problem

A step log held every value of every claim: 29 kB for each rank and step of a model with 80 layers. Each rank wrote a log and a note of its batch for each checkpoint.
For 40 days on 4,096 ranks that is 69 TB in 24 million files. After a conviction every rank read all of rank 0's logs, for one sentence of advice.

## What `verify` needs

It asks whether a claim differs, and whether the first value that does was computed, sent or received. A rank that was fed a wrong message is no suspect.

| option | for each rank and step | why not |
|---|---|---|
| One digest | 8 bytes | Under tensor parallelism an error reaches the whole replica. All its chips would be suspects, and a step that was repaired could never be proved |
| A digest for each of the three sorts | 24 bytes | All three differ after an error, and the order is what counts |
| One sum for the whole job | almost nothing | It has no suspects at all |
| Deleting the logs before a proved copy | | If that copy is lost, the proof must begin earlier, and logs cannot be made again |
| **A digest, and two bytes wherever the sort changes** | 8 bytes under DDP and FSDP2; about 4 kB for 80 layers under tensor parallelism | |

The two bytes hash all values so far. One difference in 65,536 is therefore placed a sort too late. The digest still shows it, and the state is compared in full.

With the batch and the state that it reached, a step takes 32 bytes of base64. Sixty-four ranks share a file, which stores their set-up and lineage once.
We first meant a file for each host, but a verifier on other hosts could not tell which one holds its rank. Each rank adds its own digest, so a faulty writer makes `verify` refuse, and not dissent.
A rank whose step failed cannot count on the others, so it still notes its batch in a file of its own.

The advice is worked out by rank 0 from the newest 16 logs. Its command needs only the newest checkpoint that the chip touched.
We first put the broadcast inside that function. A job that goes on after a conviction calls it on rank 0 alone, so every repair put the ranks out of step. Only a job that stops now passes it on.

## What is left

By calculation, 576,000 steps on 4,096 ranks under FSDP2 now leave about 80 GB in 370,000 files, a tenth of one checkpoint of a 70B model. That is small, but it still grows with the run.
Under tensor parallelism it is 13 TB. [Old logs have since been replaced by sums](old-step-logs.md).
