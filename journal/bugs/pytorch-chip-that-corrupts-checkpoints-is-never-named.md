# A chip that spoilt a PyTorch job's checkpoints was never suspected

**How it showed.** Each such checkpoint was `tainted` and the job logged a warning, but it trained on and exited with 0, and its resume point did not move.

**Cause.** Nothing acted on a failed read-back, as [in the exact job before](chip-that-corrupts-checkpoints-is-never-named.md). A failed checkpoint even counted as saved.

**Fix.** In the audit's own checkpoints each writer then reads its own file, which ends with a hash of the bytes as they were in memory. If that fits and the values are wrong,
the storage is not the cause, and the writer is a suspect. So it is if only its host's files are damaged, twice. The state is written again under a new attempt, and replicas take over what they hold too.

A framework's checkpoint cannot be written again. The ranks that hold a wrong value are suspects, or rank 0 where it writes for all. Nobody is if the script had changed the state.

Either job stops once the checkpoints of two steps in a row have failed with a suspect, or of five without. A stop loses all unsaved work, so a full disk gets time to be cleared.

Nobody is named. Each rank writes state that no other holds, and a framework does not say who wrote what, so no two other hosts can replay the work. The case taints no step.

An independent review broke this in two ways, and both are mended. If the storage was out of reach during a read-back, rank 0 died as it reserved the new attempt: the job now skips that checkpoint.
And the folder's notes of doubt, which stand in for the service, missed a corrupt rescue that was written again under a new attempt: they now cover every attempt that had the same state.

**Test.** `tests/torch/test_bad_checkpoints.py`, and `test_a_chip_that_spoils_every_checkpoint_is_at_least_a_suspect` in tests/torch/test_llama.py.

**Cost.** A failed checkpoint takes up to two more, and as many attempts. A job that cannot be saved now stops, unless `on_error` is "continue". Under a framework, bad storage can make a healthy chip a suspect.
