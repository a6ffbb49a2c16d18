# A healthy pipeline was suspected on an older PyTorch

**How it showed.** On 2.11 a healthy pipeline raised an alarm in step 1. It then stopped with suspects, or ended on other bits.

**Cause.** Until 2.14, a middle stage greets its two neighbours by receiving from both into one buffer at once. What it holds is then not what
one of them sent, just as after a fault. On 2.11 the first step also draws random numbers to learn shapes, which a second run does not.

**Fix.** A job with a stage of `torch.distributed.pipelining` is refused at its start before 2.14, and told to upgrade. To excuse such messages
would have mended only the first cause. A stage that is made after the audit has begun, or before a `gc.freeze()`, is not seen, and still stops the job with suspects.

**Test.** `test_stages_are_refused_where_their_handshake_looks_like_a_fault` in tests/torch/test_old_pytorch.py.

**Found by an independent review.** The stages of the tracing frontend were not recognised. And the search listed all objects, which made another thread that was building
a tuple fail with a `SystemError`. It now asks only what refers to a stage's class (`test_looking_for_stages_harms_no_other_thread`).

**Cost.** Such pipelines cannot be audited on 2.11 to 2.13.
