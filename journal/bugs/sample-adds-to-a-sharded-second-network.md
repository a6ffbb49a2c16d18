# A sample added its gradient to a sharded second network

**How it showed.** A critic that FSDP2 had sharded, and that only a library's object held, trained on the sum of its own gradient and the replays'. There was no message.

**Cause.** Gradients were set aside for leaves that a backward pass reaches, or that the script's own variables hold. FSDP2 adds to its shards' gradients by hand, and so may a library that combines the gradients of several losses.

**Fix.** The gradient of every leaf that the function can reach from Python is set aside too. In a step that was not due for a sample, such a leaf is found only after the first run. If a rerun then adds to it, the step is not redone.

**Test.** In `tests/torch/test_no_trace.py`: `test_it_keeps_its_bits_and_has_no_suspect` for `sharded_critic_in_a_library`, and `test_nor_is_one_that_added_to_a_gradient_by_hand_before_it_was_found`.

**Cost.** A copy of those gradients during reruns, and a stop in place of that repair.
