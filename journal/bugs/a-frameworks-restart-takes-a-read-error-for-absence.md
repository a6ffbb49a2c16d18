# A framework's restart took a read error for absence

**How it showed.** An independent review of the service's notes found the mistake there, and a search found it in the restart too.

**Cause.** `glob` hides a folder that cannot be listed, and `read_manifest` reports a failed read as damage. So a run could seem to have no checkpoints, an own checkpoint could escape its doubts, a sound origin could taint a run, and the data's position could go unchecked.

**Fix.** Only "no such file" means none in `restart.py`, `ownership.py`, `weights.py`, `relaunch.py` and Lightning's scores. `foreign.as_rank_0_sees` turns any other error into a refusal on all ranks. Retention keeps what it cannot read.

**Test.** `test_a_restart_takes_nothing_that_it_cannot_read_for_absent` in `tests/torch/test_ownership.py`.

**Cost.** A start is refused while the storage fails.
