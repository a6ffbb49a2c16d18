# A fused optimizer dropped the fingerprints of gradients that it had yet to read

**How it showed.** By reading the update while counting its passes. A test then flipped a bit in the second of two large gradients that share a buffer, as under FSDP2, and the update applied it without an alarm.

**Found by** the work towards 0.4.0, in c442906a. 25607662 has it too.

**Cause.** A fused optimizer's CPU kernel asks for a writable pointer to each gradient, even if it only reads it. That clears the storage's copy-on-write flag, which means "software wrote here",
so all fingerprints in that storage were dropped. The check runs a large call in parts, so every part after the first found nothing to recheck.

**Fix.** The gradients of such a call keep their fingerprints, and their storage gets its flag back.

**Test.** `test_a_fused_optimizer_sees_a_flip_in_any_gradient_of_a_shared_buffer` in `tests/torch/test_what_an_update_reads.py`.

**Cost.** The gradients are now hashed as the update reads them, which was always meant to happen.
