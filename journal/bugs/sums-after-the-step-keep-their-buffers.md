# Sums after the optimizer's step kept their buffers

**How it showed.** An independent review made sums after the optimizer's step, as an evaluation does. None of their tensors was freed. Up to 4,096 would have been kept, which with tensor parallelism can fill a device.

**Cause.** It came with [the twins of those sums](a-sum-that-only-some-ranks-watch.md). Nothing held their handles, and a handle that is dropped before it is done lives on with its buffers, since C++ may still wait for it.

**Fix.** They are held until they are done, as those of checked collectives are.

**Test.** `test_sums_after_the_optimizers_step_let_go_of_their_buffers` in `tests/torch/test_differences.py`.

**Cost.** None.
