# A DeepSpeed checkpoint with a wrongly written buffer was certified

**How it showed.** An independent tester of the frameworks flipped a bit of a buffer on its way to the disk. The checkpoint was `screened`, and a restart trained on it.

**Cause.** The adapter listed only parameters, and no fingerprint that a restart checks has buffers. Frozen shards, `client_state`, and Lightning's averaged weights and callbacks were not read back either.

**Fix.** The rank that writes such values adds them to what must be read back, by `Pending.expect_too`.

**Test.** `test_all_that_a_restart_loads_is_read_back` in `tests/frameworks/test_deepspeed.py`, and `test_an_average_that_is_written_wrongly_taints` in `test_lightning.py`.

**Cost.** Those values are fingerprinted and read at each save. Checkpoints from before the fix were not checked so, until `verify` proves them.
