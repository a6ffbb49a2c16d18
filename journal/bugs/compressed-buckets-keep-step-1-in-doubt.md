# With `fp16_compress_hook`, a look back does not clear step 1 (open)

**Found by** an independent review of recovery.

**How it showed.** Under DDP with several buckets, a look back settled 10 of 11 steps, in three of three runs. `supervise` repeated the steps up to the first checkpoint.

**Cause,** by reading. DDP's first step has other buckets. `Answering._is_in_other_buckets` finds them by the weights' dtype, but the hook sums float16 copies.

**Not fixed, and no fix was built.** It costs time, but gives no wrong answer.

**Test.** `test_the_first_step_of_ddp_with_compressed_buckets_is_cleared` is expected to fail.
