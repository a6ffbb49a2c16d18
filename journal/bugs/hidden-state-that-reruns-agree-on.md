# Hidden state that reruns agree on changed a job

**How it showed.** A counter in a library's object that acts only some calls later was advanced by a sample. So was a list that only another method of the marked method's object names. A one-time change on one rank in a sampled step looked like a one-off fault, and the step was redone without it.

**Cause.** The snapshot of each step stops at libraries' objects, and in none of these cases do reruns differ from each other.

**Fix.** One rule, in `replay/reach.py`. Before any rerun, all that the function can reach from Python is noted: objects, slots, containers and their subclasses, closures, defaults, classes, libraries' globals, generators of random numbers and tensors. Once the reruns are over it is put back as the first run left it. Iterators and arrays cannot be, so a sampled step that moves one is not run again, and a job in which only a replay moves one is refused before the update.

A sampled step also notes that state before its first run. If the first run stands alone, and comes again bit for bit from that state, the script was the cause. The first run is then applied, the witnesses are still compared with the second try, and the next step is sampled. A step that wrote such state is never redone.

The first form of this fix hung now and then: Python 3.11.7 deadlocks if it frees a `threading.local` while it lists the threads' frames. So the walk runs with the collector off (`test_looking_for_other_threads_does_not_deadlock`).

**Test.** In `tests/torch/test_no_trace.py`: `test_hidden_state_that_reruns_agree_on_changes_no_bits`, `test_nor_to_a_list_that_only_another_method_names`, and the tests from `test_a_sample_adds_to_no_count_in_a_library` on.

**Cost.** Two walks in a sampled step, each about 40 ms for a Llama of 32 layers, and copies of up to 64 MiB for each. A job whose steps can never be run again stays due for a sample, and so has one walk in every step. A job that updates a library's meter in its function stops at a fault that was repaired before.

**Still open.** State outside Python, as in a file or a native library, and state that another thread reaches: `test_a_sample_adds_to_no_count_in_a_file`, a strict expected failure. No fix is possible while there are reruns. An audit hook or the kernel's counters can show that a file was written, but not whether the job reads it back, and to give up every step that writes would leave a job with a log unsampled. Nothing shows a write to native memory, a replay in a forked process would share the files and lack the device and the collectives, and putting back what a thread may have written would itself change the job. The walk also leaves out the globals of Python, PyTorch and frameworks, which go with native state.

**Closed.** Files, native code, queues and objects that change beside another thread now end the reruns. See [Run a script again only if that can be undone](../reruns-only-if-undoable.md).
