# An argument such as a `BlockMask` ended the job

**How it showed.** A marked function that took FlexAttention's `BlockMask` raised `TypeError` in its first step.

**Found by** an independent review of stock options.

**Cause.** The audit refused any argument that it could not copy. A mask holds a function, whose closure may hold the batch's documents, so no witness can be sent it.

**Fix.** Such an argument ends the job's reruns, as other state that cannot be put back does, and the log says so. The job keeps its alarms, and its samples of single calls.

**Test.** `test_a_job_with_a_block_mask_or_an_iterator_keeps_its_bits_and_its_alarms` in `tests/torch/test_batch.py`.

**Cost.** Such an argument has no fingerprint. So a verifier that is given other data in it dissents, where it would else refuse.
