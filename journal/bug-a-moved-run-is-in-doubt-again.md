# A moved run is in doubt again, though its doubt was proved (open)

**How it showed.** A chip was named, `verify` proved its steps, and the run's later checkpoints were recommended. Then the folder was moved and the job went on. `resume` refused its new checkpoints as doubtful.

**Cause.** A moved, copied or renamed folder becomes a new run, and keeps its notes of doubts. Only a `clean` certificate ends a note, and the service has that under the former run.

**Why it stays open.** It costs one more `verify`, or `--accept-doubtful`, and gives no wrong answer. No fix has been tried. To drop the notes in a move would lose those that are not proved, and so recommend a faulty chip's steps.
The cure is for the service to count the former run's proofs too.

**Test.** `test_nor_if_the_run_was_moved_after_the_proof` in `tests/torch/test_named_chips.py` is an expected failure.
