# A ring that keeps a receive posted was stopped, or hung in a sample

**How it showed.** Independent testers found both. The marked function sent a value, waited for a receive that it had posted earlier, and posted the next. With reruns, the job hung in its first sample until `deadline_s`.
Without them, it was stopped with every host a suspect once a step's two messages differed, if they had been equal before.

**Cause.** A rerun begins with the script's variables put back, and so waited again for the old handle. Gloo then waits for a further message, for ever.
And the late tally took equal bytes for proof that the gradient's send and receive were one message.

**Fix.** The audit notes when a gradient waits for a handle that it did not begin. If that is a single message, or the gradient leaves one unfinished, the step is not run again. After any such wait, unfinished single messages stay out of the late tally.

**Test.** `test_a_ring_that_keeps_a_receive_posted_is_neither_stopped_nor_run_again` and `test_a_job_that_waits_for_its_receive_in_the_update_has_samples` in `tests/torch/test_differences.py`.

**Cost.** Such a ring has no samples or repairs, and its messages are unchecked. Certificates say so. `Work.wait` is wrapped during each step's first run.

**Since.** That fix took any handle without a future for a single message's. Gloo's reduce-scatter has none either, so an FSDP2 step that waited for one in Python was not redone, and three older fault tests in `tests/torch/test_llama.py` failed. It now asks for the handle's kind. Those tests are unchanged.
