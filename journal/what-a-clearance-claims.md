# What a clearance claims

[A review](independent-review-of-looking-back.md) left two wrong steps that a look back clears. The first is mended only if the fault lasts. This is why, and what was made exact.

A naming is a reason to trust a chip's past less than any other chip's. A look back takes that reason away, and gives back `screened`: the grade that the same steps have in a run with no naming.
It never gives `clean`, and only `clean` is recommended. Its design says that it covers the chip's gradients, that updates and sums rest on each step's own checks, and that the record must say so.

## An error in both runs of a sharded update, or of adding up summed gradients

This is within the fault model, where a chip can repeat its error exactly. It is a blind spot of the screen: with no naming at all, the same fault gives the same `screened` checkpoints.

| option | result |
|---|---|
| Replay the chip's shard of the update | It needs the summed gradient: 32 bits a weight in each step, against about 3 for the whole log. It also needs the script's clipping and schedule, in order from a checkpoint, so steps are no longer independent |
| Work that sum out again | It takes every rank's gradient, which is `verify` |
| Judge the update by the logged weights | Some gradient explains any small change of a weight, and the log may have only its rounded copy |
| Make the second run on scaled or shuffled data | The test's fault follows the largest element, and flips the same bit of its mantissa. Kernels also round by position |
| Clear no step whose update had no replica | No FSDP2 job could ever be cleared |
| Clear none of a chip that was caught in an update | Being caught shows that its two runs differ. The job would lose all of that chip's steps for a one-off |

The certificate overstated. It listed "until the next sample, an error that the chip always repeats". But a fault that lasts for one step meets no sample, and nor does a chip that leaves before its next one.
It now lists an error that the chip repeats exactly, in these two places by name, unless another host redoes that work.

### A last trial

That left the plain case: a chip goes bad after its last sample, and is named before its next. It is not as in a run with no naming, where the next sample would have withdrawn those steps.
[A later review](independent-review-of-the-later-step.md) added two checks, for an accused chip whose updates no replica has compared.

- All ranks run clipping, AdamW and SGD on fixed inputs, each in its plain, list and fused form. The accused must get what another chip does.
- A call of the update that gave two results is run eight more times. No wrong result may come twice.

Either failure counts as a failed sample of the update, so no look back clears the steps since the last. A sound step pays nothing for them.
They miss a fault that has ended, one that needs other data or shapes, and one in another optimizer's kernels.
We did not keep the last sample's calls for this, which would cover any optimizer, since they would hold device memory between samples.

## A replayer that errs exactly as the chip did

This is outside the fault model, where hosts fail independently. It takes two hosts that flip the same bit of the same element in the same step, one of which has just matched a healthy rank.
The stronger answers rest on that too. One verifier that errs as the job did makes a checkpoint `clean`, and two witnesses that err alike name a healthy chip.

A second host for each match would double a look back's cost, and one spare could clear nothing. It would hold `screened` to three hosts where `clean` takes two.
A replayer whose fault is a standing one fails its control, and one with any other error does not match.

## What changed

The clearance says that each step matched on one other host, and that updates and sums were not replayed. The two expected failures became tests with the same faults.
They show that the step matches, that it is never recommended, and that `verify` refutes it.
