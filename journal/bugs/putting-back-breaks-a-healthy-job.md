# Putting back hidden state broke healthy jobs

**How it showed.** An independent review of [that fix](hidden-state-that-reruns-agree-on.md) found four ways. What a loader's thread wrote during a sample was undone, which changed the job's bits. A library that rotated its log in a replay got the closed file back. One that grew its workspace got the freed pointer back, and crashed. And odd classes raised errors in the walk, or always seemed to have changed, as mpmath's constants did.

**Cause.** A thread that was in a matrix product passed for one of the audit's, and work that waited in a pool or an event loop was not seen. Handles were put back like any value. And the walk read slots through a subclass's property.

**Fix.** A thread is the audit's only if it began there, and queues, pools and event loops are followed to their waiting work. An owner whose file, socket or `ctypes` pointer has been replaced stays as it is. Hidden slots are skipped, and so is an object that raises an error.

**Test.** In `tests/torch/test_no_trace.py`: `test_so_is_what_a_thread_has_yet_to_write`, `test_a_file_or_memory_that_a_replay_has_replaced_does_not_come_back` and `test_objects_of_odd_classes_stop_no_sample`.

**Cost.** A count that lies beside such a handle, or that waiting work reaches, is not put back.

**Still open.** See [what a library sets up in a replay](library-sets-itself-up-in-a-replay.md).

**Closed.** Files, native code, queues and objects that change beside another thread now end the reruns. See [Run a script again only if that can be undone](../reruns-only-if-undoable.md).
