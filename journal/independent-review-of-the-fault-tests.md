# An independent review of the fault tests

**What was compared.** Every fault test, scenario, make target and CI step with its form at 8223030, after we had [put them back](restoring-the-fault-tests.md).
Then every test that changed for [the new engine](alarms-and-samples.md), against the rule that it keep its fault and seed and catch it at `replay_share=1`.
A second review read every change from 3b005cb to d50bc86, and ran the old form of each test that had become looser.

**The service, the ledger and the exact job have no looser test.** Scenarios, seeds, waits and excuses are as they were, but for the third link, and CI's drills can fail.
No xfail is left, and a test skips only for a missing tool. No test tolerates a healthy chip named, or a `clean` checkpoint whose state is wrong.

## Looser without need, and now strict

- Random damage to memory (`rot.py`), repeated wrong fingerprints and `misprints` had moved wholly to `replay_share=1`. They again run at the default, and `misprints` no longer accepts a stop.
- An undecided vote was excused under any parallelism. Only tensor parallelism needs that.
- Eight cases and the tests of lowest bits no longer demanded that one failed proof withdraw a checkpoint. `ReductionChangedBeforeProof` no longer demanded that a sound one stay.
- The frameworks' tests had stopped finding a fault from a proved checkpoint, and began at step 0. Now both are tested.
- Two excuses in `draw_llamas.py` were wider than their reasons.

## Still looser, though the design does not ask for it

The rows on [sums](bugs/small-error-in-a-sum-is-never-seen.md) and [fingerprints](bugs/wrong-fingerprint-stops-or-taints-a-sound-job.md) have been mended since, and so has [the flip after a rounding](bugs/fault-tests-that-the-screen-cannot-pass.md). But a flip on its way into a sum now makes only a suspect.

| | Measured |
|---|---|
| **A small error that repeats in an all-reduce is applied even at `replay_share=1`** | No alarm, other weights, and `screened`: for bit 0 of 64 sums under DDP, and bit 14 of 4 sums or summands under tensor parallelism. 8223030 named the chip for a summand. That test now passes because its flip is rounded away |
| **So is a sum that is wrong anew in every run,** under tensor parallelism | The sample sees it and blames the script. Drill 20018 is excused |
| One verifier that errs, or runs changed code, withdraws a sound checkpoint | Five tests fail in their old form: `ClampDroppedBeforeProof`, `VerifiersGradientRots`, `VerifiersMomentRots`, and one in each of `test_verify.py` and `test_verify_beside_a_run.py`. They now ask a second verifier to give it back |
| A wrong fingerprint of a right weight counts as a wrong weight | `misprints` is 1 in 2 again, and its own chip is named. So the job stops, where 8223030 finished. The test sets `continue`, and the run then has the right weights but is tainted |
| A counter inside a custom operator changes the job's bits | At the default share no warning came. The test used to demand the same bits or a refusal |

## Other differences

- [The changelog](../CHANGELOG.md) lists what is withdrawn.
- A drill may end on an older checkpoint once a sample has found a fault, since [doubts](../docs/protocol.md#doubts) withdraw steps. That excuse does not bound how much older.
- `test_memory_damage.py` runs only at `replay_share=1`, also where it strikes weights and moments.
- Five tests have another fault, to reach an inquest, a repair or a wrong state. Other tests keep the old faults.
- Two flips were rounded away on a Xeon, and their jobs ended on the fault-free state. `VerifierSumsWronglyOnceLater` now flips that bit in every element, and *recomputation-power-cut* aims at a product. Their checks are the same.
- A proof may pass if a flip never reached the state. A job on one host may be `screened`.
- A flip in a product's result after its rounding is no longer tested on a CPU, where one pass rounds and checks.
- The stand-in does not cast ahead in a step that has an injected fault. Only a unit test and `make bitflips` can strike that path.
- The tests of tapes, flows and shadows went with their code. `make gpu-check` replaces `test_cuda.py`.
- `make test-go` runs one package at a time, which lessens incidental load.
