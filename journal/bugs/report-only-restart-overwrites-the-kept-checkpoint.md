# A restart from a tainted checkpoint overwrote the good one

**How it showed.** A report-only job resumed from its tainted last.ckpt. Its next save moved that over the only good copy.

**Cause.** Whatever was resumed from counted as good, and a move deleted the copy before it.

**Fix.** The manifest decides what is worth moving, and a move deletes nothing. A report-only job keeps an earlier job's good checkpoints
until a certificate replaces them.

**Test.** `tests/torch/test_keeping.py::test_a_restart_from_a_tainted_checkpoint_leaves_the_good_one_alone`

**Cost.** Without a service, each restart leaves up to two checkpoints.
