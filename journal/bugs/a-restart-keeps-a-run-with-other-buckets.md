# A function that reads its summed gradient had other bits after a restart

**How it showed.** An independent tester of the fixes found it. Adversarial training moves its second pass along the first one's gradient. A restart had other bits than an unbroken run, and `verify` withdrew healthy checkpoints.

**Cause.** [An earlier fix](a-rerun-replaces-a-step-that-it-does-not-repeat.md) kept a restart's first run if the second computed other values. Here they differ because the first has DDP's initial buckets, which add in another order.

**Fix.** A DDP job records its buckets as soon as they are settled, and a restart rebuilds them by a pass of zeros before its first run. The weights' own hooks are silent in that pass.
A DDP with a communication hook or a static graph would learn from it. That one records only if its reruns cannot serve, as before.

**Test.** `test_a_restart_has_the_same_bits_if_the_function_reads_its_summed_gradient` in `tests/torch/test_no_trace.py`.

**Cost.** One more sum of all gradients at a restart, and a brief copy of them after each of a start's first two steps. Without a record, such a function's first step still rounds differently.
