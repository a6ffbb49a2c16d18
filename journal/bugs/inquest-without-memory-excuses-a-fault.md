# An inquest that ran out of memory excused a fault

**How it showed.** A sample saw one rank's wrong `gelu_backward`. In the inquest's reruns, which need more memory, that rank caught an `OutOfMemoryError` and took a smaller batch. The wrong step was applied with no suspect, and the next checkpoint was recommended. Besides, at `replay_share=1` a certificate did not say that an earlier step had missed its sample.

**Cause.** The reruns called other operators, which counts as the script's doing. And a certificate listed only what the checkpoint's last step did not see.

**Fix.** If any run of an inquest is short of memory, nothing is blamed on the script, and the chips whose claims differed in the sample are suspects. A certificate keeps what a step without its sample did not see.

**Test.** `test_an_inquest_that_runs_out_of_memory_excuses_no_fault` and `test_a_certificate_tells_of_an_earlier_step_that_missed_its_sample` in `tests/torch/test_no_trace.py`.

**Cost.** Such a job stops, also where a full inquest would have cleared it.
