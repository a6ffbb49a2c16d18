# A fault in a pipeline's first step was seen, and applied

**How it showed.** One bit of an activation flipped in the first step of a `torch.distributed.pipelining` job, or in the first after a restart. The sample differed, even at `replay_share=1`,
yet nobody was suspected, and the job ended with other weights. Every healthy pipeline also raised an alarm as it started.

**Cause.** The schedule makes a trial run to learn its shapes. That was in the first run's claim and in no replay's, so all replicas differed, and the whole difference was taken for the script's doing.

**Fix.** While a gradient is recorded, the schedule's set-up is left out of the claim. Training uses none of its values, and its messages are still checked.

**Test.** `test_a_one_off_in_a_pipelines_first_step_is_not_put_down_to_its_trial_run` in tests/torch/test_split_replicas.py.

**Cost.** Two private methods of PyTorch's schedules are wrapped. A pipeline's start is quicker by one inquest.
