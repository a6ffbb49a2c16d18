# A proof withdrew a healthy run whose hosts add the end of a sum in another order

**How it showed.** An independent review of [the trials of sums](../the-plan-of-a-sum.md) gave the verifier a library that reorders only the last elements.

**Cause.** A trial's length is rounded down to a power of two, so it never had those elements.

**Fix.** The first 16 lengths of each family of sums are also tried as they are. They only add plans to the step log, and never decide whether a family has twins.

**Test.** `test_a_proof_whose_plan_differs_in_a_few_elements_withdraws_nothing`.

**Cost.** Three collectives and a few rounds for each of those lengths, once in each start of three ranks or more.

**What is left.** An order that only a registered buffer or a later length has, one that gives the fixed terms the same bits, and a step log from before the trials. Each leaves the same evidence as a small error in the run's sum, which `verify` must find.
