# A wrong fingerprint stopped or tainted a sound job

**How it showed.** A fingerprint of a right gradient or weight was wrong. With `repair` the job stopped, and with `continue` it was tainted. One of a message made suspects of the whole group.

**Cause.** Two fingerprints were compared, and never the bytes. And a fingerprint that was taken once went into the lineage, a vote or the exchange's tally.

**Fix.** A CPU takes each fingerprint that others will rely on until two results agree, each time in another way, and does the same for a recheck that differs.
A tensor that equals its spare copy has not changed. The chip is listed as a suspect, in a case that spoils no step.
A GPU's fingerprints are known only at the tally, when a message is gone, so there only the spare copy helps.

**Test.** `test_a_wrong_fingerprint_of_a_right_gradient_stops_and_taints_nothing` in `tests/torch/test_differences.py`, `test_wrong_prints_of_a_right_state_do_not_stop_the_job` in `tests/torch/test_setups.py`,
and `test_such_wrong_prints_make_no_other_chip_a_suspect` and `test_wrong_prints_in_every_step_spoil_nothing` in `tests/torch/test_llama.py`.

**Cost.** On a CPU, one more pass over each message, and over the gradients and the state, in each step.
