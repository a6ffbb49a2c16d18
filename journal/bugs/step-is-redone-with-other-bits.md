# A healthy step was redone as another step

**How it showed.** The loop changed a loss weight, in a dict within a dict, between micro-batches. The sample differed, and a rerun with the wrong weight was applied.

**Cause.** Any first run that stood alone was redone, even if it did so on every replica.

**Fix.** Inner containers are watched too. A step is redone only if the first run stands alone on one host, on the same path and, in eager code, with the same first input. If it does so on most replicas, the job is refused.

**Test.** `test_it_keeps_its_bits_and_has_no_suspect` in `tests/torch/test_no_trace.py`, for `weight_set_between_micro_batches`, and `test_a_rerun_that_is_another_step_on_every_replica_is_not_applied`.

**Cost.** A one-off in an embedding, or in a forward sum over replicas, now stops the job where it was redone.
