# Replays of a V-shaped pipeline counted a gradient twice

**How it showed.** With FSDP2 and `ScheduleDualPipeV`, no sample of a healthy job passed. The script was blamed, and then a one-off error at `replay_share=1` was seen and applied, with no suspect.

**Cause.** The gradient of a leaf outside the model is noted when a backward pass first reaches it, and each rerun begins from that. FSDP2's whole weights are such leaves. This schedule sets their gradients by hand for the first micro-batch, before any whole backward pass, so each rerun began with that gradient already there.

**Fix.** Those weights begin every rerun with no gradient. A job in which they begin a step with one is refused anyway.

**Test.** `test_nor_is_one_in_a_pipeline_that_splits_some_backward_passes` in `tests/torch/test_split_replicas.py`.

**Cost.** A list of FSDP2's weights in each step.
