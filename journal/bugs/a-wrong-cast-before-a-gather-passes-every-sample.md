# A chip that always miscast its shard for FSDP2's gather passed every sample

**How it showed.** An independent review of public reports made one lane err in the cast to bfloat16. With every step sampled, 13 wrong steps were applied, and `status` said "healthy".

**Cause.** A replay gathers the weights again, so the same chip casts again, and every run has the same wrong weights.

**Fix.** In a sample's replay, the calls that FSDP2 makes on a rank's own shards are kept, and another host replays them. That covers casts and copies before a gather, and the scaling, casting and adding up of the summed gradients.

**Test.** The first two tests of `tests/torch/test_what_samples_repeat.py`. Float8 casts take the same way, but were not tried.

**Cost.** A sample sends another host each shard a few times more, up to `max_sample_bytes`. Beyond that it sends a random share. Other steps cost the same.
