# A sample silently changed a healthy job

**How it showed.** A learned temperature outside the model, or a second network, got a replay's gradient added to its own. A scheduler that the marked function stepped advanced twice. No alarm came.

**Cause.** Only the model's gradients were set aside, and nothing compared the state before and after a run.

**Fix.** Each backward pass's graph is walked for its leaves, whose gradients are set aside too (`replay/leaves.py`). A step is not run again if its first run changed weights, optimizers or `extra` in a way that rewinding does not undo, judged by fingerprint (`Gradient.can_be_undone`).

**Test.** `test_it_keeps_its_bits_and_has_no_suspect` in `tests/torch/test_no_trace.py`, for `other_leaves` and `scheduler_in_the_function`.

**Cost.** A walk of the graph in every step, and two readings of `extra` in every micro-batch. A job that changes such state in its function has no samples.
