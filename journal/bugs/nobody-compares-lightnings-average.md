# Nobody compared Lightning's average of the weights

**Found by** an independent review of the frameworks. Rank 0's chip erred in the average, which is the job's result, and a look back cleared every step.

**Cause.** Only rank 0's average is saved, and no tally covers it.

**Fix.** Each rank's own average is compared with the file, so that save is tainted. To put it in `extra` would copy the whole model in every step.

**Test.** `test_an_average_that_is_wrong_on_rank_0_taints_lightnings_checkpoint`.

**Cost.** Each rank reads the model once more at a save. `StochasticWeightAveraging` is not covered.
