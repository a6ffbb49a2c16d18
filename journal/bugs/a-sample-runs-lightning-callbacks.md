# A sample ran a Lightning callback, and so changed a healthy job

**How it showed.** An independent tester of the fixes found it. A callback clipped gradients by the mean of past norms in `on_after_backward`. The job ended on other weights than without the audit, with no warning. One that asked for `trainer.checkpoint_callback` crashed.

**Cause.** [An earlier fix](a-rerun-replaces-a-step-that-it-does-not-repeat.md) ran that hook in reruns. Nothing puts a callback's state back, or what it writes in logs and files.

**Fix.** Reruns mute all callbacks again. If one has a hook around the backward pass, the job never trains on a rerun, and samples compare only claims, which are taken before those hooks.

**Test.** `test_no_step_is_applied_without_what_a_callback_does_to_the_gradient` in `tests/frameworks/test_lightning.py`. It replaces a test that expected a repair.

**Cost.** A fault stops such a job even with `on_error="repair"`, also if the hook only logs. Its samples miss an error in adding up gradients, and certificates say so.
