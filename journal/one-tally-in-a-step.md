# One tally in a step

**The problem.** A sound step took two tallies, and waited for the device before each: one for the gradient, and one for the update as the next step began.
The second left the device with nothing queued while the host met all ranks and then prepared the next gradient.

**The choice.** An update is *closed* as the next step begins, which only starts its fingerprints. It is *settled* by that step's own tally, before anything is sampled, applied or saved.
`bench/screen/host_work.py` counts 1 tally in a step, where it counted 2, and both lists of fingerprints go into one read from the device. The time that this saves on a GPU has not been measured.
On two CPU ranks a tally took about 2 ms.

An update has over a dozen fields that must each sum to 0. A weighted sum of them rides as one field, beside the state's fingerprint and the hosts' numbers.
If it is not 0, the old tally follows in full. So inquests see what they saw before.

**What could not simply wait.**

| | why | so |
|---|---|---|
| A buffer that changed at rest | The gradient may rewrite it, and a repair would then find all well after a gradient had read the wrong value | It is compared at the close, and such an update is never repaired |
| The vote's list of tensors | The optimizer's state may grow before the tally | The names are taken at the close |
| `on_error="repair"` | A replica's state must be copied before it is used | It keeps two tallies |
| Messages that outlast their step | A damaged one is held against the step that waits for it, which would be off by one | Such a job keeps two tallies, once it has shown one |
| A GPU with much state | The update's inputs are kept as evidence until the tally, and would add to the gradient's peak | Above 256 MiB it keeps two tallies |

**What we got wrong.** A closed update at first still counted as the one being watched. Lightning calls an optimizer's `step` in the middle of a gradient, which then passed for a second step of that update.
The mend let a failed update be rescued as the step before, until [a review](independent-review-of-the-cheaper-step.md) found that.

**The cost.** After a wrong update the script's gradient function runs once on the wrong state. Nothing wrong is saved.
A buffer that changes between two steps now stops a DDP job, as a weight does, where it could be put back before.

**Not tried.** Advancing the lineage at once, and taking that back after a failure. The lineage needs the sum of all ranks' fingerprints, so it would have held a guess.

## A script that fails meanwhile

A script may raise on the wrong weights, as on a loss that is not finite. The job then ended before the tally, and named nobody.

| option | result |
|---|---|
| The rank that fails takes the tally, with zeros for its gradient | It works if all fail. We expected the other ranks to reach that tally, but they wait in the all-reduce of their checksums |
| Wait a while for them | Every ordinary crash of one rank would be that much slower |
| **First ask all ranks' server threads whether the update was sound** | Chosen. Only a wrong one is waited for, up to 20 s. The faulty rank saves its claim or call as it answers, so the next start names it if the ranks never meet |

A sound step pays for three posts that nobody fetches. On a GPU another thread cannot read the fingerprints. So a rank that fails there always waits, and the verdict needs all to have failed.
That concerns only jobs with under 256 MiB of state on each rank, since larger ones take two tallies.

## Meeting the fixes that came later

The single tally was built beside several rounds of fixes that assumed two. Going through those one by one found these:

| found | now |
|---|---|
| A loop that ends by `break` saved a mended update with the buffers of the step before, as each caller had to copy the small state itself | `CommittedState` knows the step of its tensors and of that copy. Nothing is written unless both are the lineage's. That replaced three flags |
| With `on_error="stop"`, a job went on if a third run had mended the update and a thread excused the chip | It stops |
| Weights that the script saves after an update are tainted only at its tally. A kill in the next gradient left them `screened` | A rank that has saved any asks the others at once, by the path above. If the job ends with no answer, as on a GPU, they are tainted |
| A kill in the next gradient lost the evidence of a call that gave two results | On a CPU it is saved before that gradient begins |
| A 16-bit sum in the update was taken for a message that outlasts its step, and the job kept two tallies for good | Only what a tally has left out counts |
| Each host hashed every chip's name again, to find its own | It looks for its host's name in the greetings |

We considered noting such weights as tainted until their tally. A script often renames its folder before then, and a job that begins from them at once would stay tainted for good.

**Still lost to a kill:** a one-off error that only the replicas' vote shows. Nothing wrong is saved, but nobody is named. The window was the gap between two steps, and is now a gradient.

Leftovers, the preamble and the vote on shared values needed no change: they belong to samples, first steps and checkpoints, around which no update waits. Late loads are asked about in the rescue itself.
