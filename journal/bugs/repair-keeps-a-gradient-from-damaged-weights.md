# A repair kept a gradient that came from damaged weights

**How it showed.** With `on_error="repair"`, a weight changed in one chip's memory between two steps. The chip was named, and all later checkpoints were `clean` and wrong.

**Found by** an independent review of the exact library.

**Cause.** The chip's products passed, as the check reads the weights that the trainer read. Only its update was outvoted, and the job installed the majority's state, which was made from that chip's gradient.

**Fix.** Before a repair takes the total for right, witnesses compute the gradient of each replica whose update differed, failed or reported damage. If it is not what was sent, the step is summed again with theirs. That holds too if another chip's gradient was wrong in the same step, and if the trainer reports no `damage`. These replays are not sent to the service, where the chip is already convicted for its update.

**What is left.** A weight that changes, and changes back before the update reads it, is seen only by a trainer whose gradient's check compares the weights with the accepted state. The guide now has that rule.

**Test.** `tests/exact/test_own_trainers.py::test_a_repair_ends_on_the_fault_free_state`

**Cost.** The repair of a wrong update takes the time of one more gradient.
