# A Lightning restart took random crops for a loader that had resumed itself

**How it showed.** Rows were random crops, whatever their index, and an epoch's last batch was short. After a restart within an epoch the job trained a full last batch, and all later bits differed from an unbroken job's, in silence. 0.4.0.dev5 was right.

**Found by** an independent review of [an earlier fix](a-look-at-lightnings-loader-loses-batches.md).

**Cause.** A loader that gave the run's next batch got no second look. With the checkpoint's random state, such a loader gives that batch from any place.

**Fix.** It gets the second look if its order is PyTorch's own, which no look moves. So does any other whose last batch is short, unless it is a stream beside a DataModule's state.

**Test.** `test_random_crops_are_caught_up` and `test_a_hidden_place_with_a_short_last_batch_costs_one_start_and_no_batch`.

**Cost.** A loader that draws, and resumes itself from a place that its iterators share, is refused once if it gets that look. It loses no batch, as it did in 0.4.0.dev5.
