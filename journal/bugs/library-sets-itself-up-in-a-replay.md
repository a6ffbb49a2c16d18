# A library that set itself up in a replay was half put back

**How it showed.** Another rank's batch made a library define an operator, import a plug-in or replace its workspace. When the job's own batch next needed that, it failed to define the operator again, found the plug-in missing from its registry, or used freed memory. A registry of the script's own lost even a plug-in that the first run had imported.

**Cause.** [Replays are put back](hidden-state-that-reruns-agree-on.md), but a module runs only once, and neither PyTorch's table of operators nor a `free` is undone.

**Fix.** To keep whatever only a replay writes would let a flag that steers training through, so each case has an exact rule:

- What a module writes as it is imported is noted, item by item, and written again after every undoing.
- The flag of an operator is put back, and that operator may be defined once more. So the job sets it up just when it would have.
- If the function reaches `ctypes`, a large number that points into mapped memory is a handle, and an owner whose handle was replaced stays as it is.

**Test.** In `tests/torch/test_no_trace.py`: `test_a_library_may_set_itself_up_in_a_replay`, `test_a_plug_in_that_a_replay_imports_stays_in_its_registry` and `test_an_address_that_a_replay_has_freed_does_not_come_back`.

**Cost.** One walk, of about 40 ms, for each module that the function imports. Once a replay has defined an operator, three methods of `torch.library.Library` stay wrapped. A count that lies beside a replaced address is not put back.

**Still open.** A flag or a plain address for what a compiled extension does, or an address below 2⁴⁶: `test_nor_does_one_that_an_extension_has_freed`, a strict expected failure. Nothing shows that such a call freed anything. Caches often hold an `id` or a `data_ptr`, so to keep every address would leave their owners' counts advanced, and to refuse would stop those jobs. The fix that caused this stays: without it, every count in a library advanced in every sample, in silence.

**Closed.** Files, native code, queues and objects that change beside another thread now end the reruns. See [Run a script again only if that can be undone](../reruns-only-if-undoable.md).
