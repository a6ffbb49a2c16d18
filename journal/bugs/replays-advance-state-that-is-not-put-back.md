# Replays advanced state that was not put back

**How it showed.** A list or a generator in a dict, a teacher beside the model, a counter in an operator, or a write through `.data` changed a healthy job's weights, or stopped it with suspects.

**Cause.** The snapshot skipped containers' items and other modules, version counters miss `.data`, and the job went on after its own reruns had differed.

**Fix.** The snapshot follows containers, other modules and custom operators' code, and the script's generators travel with a batch. Iterators cannot be put back, so a step that advances one is not run again. An inquest ends with one more run of each rank's own batch. If that differs from the second try, the job is refused, and told of `reruns=False`. If it differs on few ranks after step 1, a chip may be erratic, so they are suspects and the step is stopped.

**Test.** `test_it_keeps_its_bits_and_has_no_suspect` in `tests/torch/test_no_trace.py`, and `test_reruns_that_differ_from_each_other_are_refused_before_the_update`. `CustomOperatorWithACount` again demands the same bits or a refusal.

**Cost.** Up to 256 more objects are copied in each step, and an inquest has one more run. Jobs that used to get a warning are refused.
