# A wrong fingerprint stopped or tainted a sound job

**How it showed.** One fingerprint of a right gradient was wrong. With `repair` the job stopped, and with `continue` it was tainted.

**Cause.** Two fingerprints were compared, and never the bytes.

**Fix.** A tensor that equals its spare copy has not changed. The copy is now made before the fingerprint, so that it cannot hold later damage. A chip is let off once in each start, or one that keeps misprinting would never be shown. A wrong first fingerprint of the state is not let off, since the lineage has it.

**Test.** `test_a_wrong_fingerprint_of_a_right_gradient_stops_and_taints_nothing` in `tests/torch/test_differences.py`. The rest is `test_wrong_prints_of_a_right_state_do_not_stop_the_job` in `tests/torch/test_setups.py`, a strict expected failure.

**Cost.** A chip's single wrong fingerprint leaves no record.
