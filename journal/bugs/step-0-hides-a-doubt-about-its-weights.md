# A run's checkpoint of step 0 hid a doubt about its weights

**How it showed.** A run took another's unproved weights, and a chip that had trained them was named. `resume` still recommended the run's step 0. A third run that began there inherited nothing, and was recommended too.

**Found by** a developer who read the code, and then by a test.

**Cause.** Doubts are about steps, and that checkpoint has none. A start took its manifest to say all.

**Fix.** A doubt or a dispute about a run's first weights also marks its step 0. Another run is refused such a checkpoint unless it is `clean`.

**Test.** `test_the_checkpoint_of_step_0_hides_no_doubt_about_those_weights` in tests/torch/test_named_chips.py, and `TestADisputeOfARunsFirstWeightsReachesItsStepZero` in internal/judge.

**Cost.** Such a third run must begin from the first one's checkpoint, even if that is `clean`, as a tester pointed out: a later dispute of it would not reach the third.
