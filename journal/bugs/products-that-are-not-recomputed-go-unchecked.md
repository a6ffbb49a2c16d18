# Products that were not recomputed after all went unchecked

**How it showed.** An independent review of the audited step made one forward product wrong in a step that recomputed less than the one before, and in one that repeated its forward pass under `no_grad`. Both were applied and certified, as "checked 100%" with odds of 99.9%.

**Cause.** A product lost its checksum if the *last* step had recomputed it. The alarm asked only whether each recomputed result was among the forward ones, and never the reverse. The odds did not count such products.

**Fix.** Each forward product without a checksum must be among this step's recomputed results. Where the budget leaves those unhashed, their numbers must agree. Otherwise the step owes a sample, before its update. All ranks then give that form checksums, for up to 1,000 steps. What a step cannot pay lowers its coverage and odds. A job without reruns has checksums on every product.

An alarm would also have done, but its inquest runs the step about seven times, and a sample already tells scripts from chips. Giving up single sites would not do: idle experts shift their numbers, so among thousands of ranks one would owe in every step.

**Test.** `tests/torch/test_owed_checks.py`. Its first test varies the step at random, and spoils each product in turn.

**Cost.** A job that varies its recomputation pays one sample for each form in 1,000 steps, and those forms' checksums. A job without reruns pays for checksums on its recomputed products. An error that such a sample finds withdraws the steps since the last sample.
