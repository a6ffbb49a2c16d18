# A repair counted a step twice in a library's object

**How it showed.** With `on_error="repair"`, a product failed its checksum. The step was repaired, and a library's meter then held both the wrong loss and the right one.

**Cause.** A step that writes such state [is never redone](hidden-state-that-reruns-agree-on.md), but only a rerun in the inquest showed the write. An inquest into a captured call has none.

**Fix.** The repairing run is itself watched. If it writes or moves what a rewind leaves out, the job stops before the update.

**Test.** `test_nor_is_one_whose_inquest_needed_no_rerun` in `tests/torch/test_no_trace.py`.

**Cost.** Two walks for each repair, and that stop. It also comes where a repair would have been right, since a new value cannot be told from a sum: if a backward hook notes a norm, or a module keeps its last distribution.
