# An independent review of alarms and samples

A reviewer who had written none of [the new engine](alarms-and-samples.md) listed its promises, and attacked it with a harness and faults of their own: 344 jobs under DDP, FSDP2 and tensor
parallelism, with 213 faulty steps, while service nodes were killed or paused 93 times. No verdict was lost or changed in 1,465 reads, and no job hung. They found 20 problems.

## Healthy chips were named

All five ways had one cause. The rule "its second try and two witnesses agree against its claim" assumes that the chip's two runs did the same thing, and a claim sees only products.

| the script | now |
|---|---|
| fell back to smaller chunks after running out of memory, twice on one rank | Each entry of a claim counts the operators that autograd recorded. Runs with other counts make a suspect |
| had a setting, or the environment, changed by another thread in mid-step | A chip is named only if the same variables changed in both of its runs |
| advanced a counter on one rank, in an object of its own | A replay puts back all of the script's own functions and objects that it reaches. We had stopped at the first level |
| had a custom operator with a rare race | A claim that first differs right after such an operator makes a suspect |

The class is smaller, but not gone: a file that a layer reads can still change between the forward pass and its recomputation. Closing it means never naming a chip for a
one-off that has no single call as evidence, which gives up naming for recomputed products. [The limits](../docs/limits.md#ways-to-a-wrong-answer) say so.

## Wrong steps were applied with every step sampled

Each time the engine had said "this is the script's doing", or "these cannot be compared", and gone on.

- **A stuck bit in FSDP2's copy of the gathered weights** was blamed on the script. Now values that part on one host alone, after a passed sample, make that host a suspect.
- **One flip before a sum over replicas** made all of them differ, which looked like a script that fills a cache. After a passed sample the step is now redone.
- **Ranks with different compiled graphs** had blind samples for good. They now replay single calls.
- **A run that compiled** could not be compared with its replays. It can if it loaded just the kernels that they ran.
- **A script that depends on its rank** lost its second try too. It now counts as a job with one replica.

## The repeat, after those fixes

Of 105 cases, 7 still fail, and all are in the documents. None names a healthy chip.

- Applied at `replay_share=1`: a flip in DDP's bucket in step 1; a stuck cast after FSDP2's sum; a flip before a float sum in a job that has never passed a sample.
- A wrong `clean` when the verifier's chip has the very same stuck bit, which is outside the fault model.
- Three scripts without a faulty chip stop: two with races of their own, and one that keeps part of its batch outside the arguments.

Not covered: pipeline and expert parallelism, frameworks but `Trainer`, `verify --follow`, partitions, lost disks, and separate machines.
