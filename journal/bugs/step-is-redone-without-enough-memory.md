# A step that was redone without enough memory had other bits

**How it showed.** A sample caught a one-off error, and the step was redone. In that run the script caught an `OutOfMemoryError` and took a smaller batch. The job trained on with other bits, and its next checkpoint was recommended.

**Cause.** Only first runs, samples and inquests were checked for a lack of memory.

**Fix.** Such a run repairs nothing. The job stops, or with `on_error="continue"` goes on tainted.

**Test.** `test_a_step_is_not_redone_by_the_scripts_way_round_a_lack_of_memory` in `tests/torch/test_no_trace.py`.

**Cost.** That stop.
