# A second network that joined in late stopped a healthy job

**How it showed.** An independent tester of the fixes found it. A discriminator under DDP began to train in step 3. The sample of that step stopped the job, with every host a suspect.

**Cause.** A DDP has other buckets in its own first pass than in a rerun, so its sums round differently. [The comparison of a second network's gradients](an-error-in-a-second-network-is-excused.md) allowed for that only in the job's first step.

**Fix.** A later step is not run again if a parameter beside the model gets its first gradient in it. The next step has the sample. To leave those gradients out would have excused an error in them.

**Test.** `test_a_second_network_may_join_in_at_a_later_step` in `tests/torch/test_no_trace.py`.

**Cost.** That one step cannot be repaired. At `replay_share=1`, certificates say that a step had no sample.
