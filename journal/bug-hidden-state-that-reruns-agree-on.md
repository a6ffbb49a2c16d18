# Hidden state that reruns agree on can still change a job

**This bug is open.**

**How it showed.** A counter in a library's object that acts only some calls later is advanced by a sample. A one-time change on one rank in a sampled step looks like a one-off fault, and the step is redone without it.

**Cause.** Neither state can be reached, and in neither case do reruns differ from each other.

**Tried.** The snapshot reaches further, and iterators are watched. The first case gives no sign at all when the sample is taken. The second could be mended only by stopping at every one-off that a sample finds. `reruns=False` avoids both.

**Test.** `test_hidden_state_that_reruns_agree_on_changes_no_bits` in `tests/torch/test_no_trace.py`, a strict expected failure.
