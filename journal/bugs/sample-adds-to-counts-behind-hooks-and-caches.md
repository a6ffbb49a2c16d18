# A sample added to counts behind hooks and caches

**How it showed.** An independent review of [what replays put back](hidden-state-that-reruns-agree-on.md) kept a count in each of 27 places, and samples added to 26. Among them were a gradient's hook, an attribute of a weight, and a meter that a cached function returns. A job that steers by such a count trained on with other bits, and no message.

**Cause.** The walk followed only forward hooks, and stopped at tensors and at Python's own wrappers.

**Fix.** It follows the hooks of tensors, of the backward pass and of all modules, and those attributes of a tensor that the code names. It also looks inside caches, weak references and containers, `threading.local`, context variables, read-only containers and NumPy's bit generators.

**Test.** `test_nor_to_one_behind_a_hook_a_cache_or_a_weak_reference` in `tests/torch/test_no_trace.py`.

**Cost.** A step that writes such a count is no longer redone or repaired.

**Still open.** What a native object holds in itself, as a `StringIO`, a `ctypes` number or the table of a cache does, and queues, which are there for other threads. These belong to the known issue about state outside Python.
