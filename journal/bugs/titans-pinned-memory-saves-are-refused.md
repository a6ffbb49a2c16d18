# TorchTitan's `async_with_pinned_mem` was refused

**How it showed.** That stock option got a `SetupError`. [A later build](../the-work-that-did-not-land.md) allowed it, and its test once passed its limit of 180 s.

**Cause.** The refusal was not needed. Without it, a job of three ranks named its chip, wrote its rescue, and restarted bit for bit.

We have not reproduced the hang. By reading, PyTorch's writer processes meet on a port from `get_free_port`, which nobody holds while they start and import PyTorch. Their parents wait 1,800 s for them, and the audit waits for the save. A taken port would fit, and so would a slow start on a busy machine.

**Fix.** The option is accepted. The save waits for its copy, since a rerun or a repair may write what is being copied. PyTorch's non-blocking copy needs a GPU, so this has run only with a stand-in for that.

**Test.** `test_what_another_process_saves_from_pinned_memory_is_certified`. It sets `DCP_USE_PREFIX_STORE`, so that no port is picked.

**Cost.** The copy no longer overlaps the next step. The write still does.
