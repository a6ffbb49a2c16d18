# DeepSpeed's ZeRO 1 with float32 sums was refused

**How it showed.** An independent review of the frameworks set `grad_accum_dtype` to `fp32`, and the job crashed. The first fix only refused it.

**Cause.** DeepSpeed then uses another optimizer, whose master weights and sums have other names.

**Fix.** The adapter knows those names.

**Test.** `tests/frameworks/test_deepspeed.py` names a chip in such a job, restarts it bit for bit, and proves it.

**Cost.** None.
