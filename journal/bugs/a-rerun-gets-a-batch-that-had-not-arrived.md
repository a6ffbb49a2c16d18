# A rerun got a batch that had not yet arrived

**How it showed.** A job began to scatter its batch, and waited for it in the marked function. After a repair it had wrong weights. With no fault, a sample made a healthy chip a suspect.

**Found by** an independent tester of the clients.

**Cause.** The audit copies the arguments as the function is called, which was before the message had filled them. A rerun got that copy, and its `wait` brought nothing.

**Fix.** A step is not run again if it waited for something that began before it, and an argument has changed.

**Test.** `test_a_step_whose_batch_was_still_on_its_way_is_not_run_again` in `tests/torch/test_no_trace.py`.

**Cost.** Such a step has no sample and no repair. Wait before the marked function to keep them.
