# A wrong fingerprint stopped or tainted a sound job

**How it showed.** A fingerprint of a right gradient or weight was wrong. With `repair` the job stopped, and with `continue` it was tainted. One of a message made suspects of the whole group.

**Cause.** Two fingerprints were compared, and never the bytes. And a fingerprint that was taken once went into the lineage, a vote or the exchange's tally.

**Fix.** A CPU takes each fingerprint that others will rely on until two results agree, each time in another way, and does the same for a recheck that differs.
A tensor that equals its spare copy has not changed. The chip is listed as a suspect, in a case that spoils no step.
A GPU's fingerprints are known only at the tally, when a message is gone, so there only the spare copy helps.

**Later.** An independent review flipped a bit of a gradient between its first and its second fingerprint. The second and third agreed, so the first passed for the wrong one, and the flip was applied.
Now a held tensor's first fingerprint is given up only if a copy that is older contradicts it too, or if replicas will vote on the result. `test_a_flip_between_two_fingerprints_is_not_taken_for_a_wrong_one` shows it.
A message has no such copy, so a flip in that moment is missed, like one just before it, though its chip is listed as a suspect.

An independent review also had a chip make the same wrong claim in every run of a sample. That looked like a wrong gradient, and reading it again in the same way could not help.
Now such an inquest ends with one more run on each chip and on its witness, in which claims also get a second hash, which shares no code with the first. The step stands if the claims still differ by the first hash,
all agree with another host's by the second, and the run leaves the first run's gradients. The chip is still suspected or named. This costs two runs, and needs a replica on another host.
`test_a_wrong_fingerprint_that_repeats_in_a_sample_taints_nothing` shows it, and `test_a_wrong_fingerprint_excuses_no_wrong_value_beside_it` its limit. With Python 3.11.2's training text, so do two cases of `test_wrong_prints_in_every_step_spoil_nothing`.

**Open.** This costs a stop or a taint, on a chip that is faulty, and has a strict expected failure in `tests/torch/test_differences.py`.

Without a spare copy, nothing tells a wrong fingerprint from a flip just after it. Trusting the later readings was tried, and applied the flip above. A GPU's readings come too late to be taken again, and its test stands on a CPU without spare copies: `test_a_wrong_fingerprint_that_nothing_can_correct_stops_no_job`.

**Test.** `test_a_wrong_fingerprint_of_a_right_gradient_stops_and_taints_nothing` in `tests/torch/test_differences.py`, `test_wrong_prints_of_a_right_state_do_not_stop_the_job` in `tests/torch/test_setups.py`,
and `test_such_wrong_prints_make_no_other_chip_a_suspect` and `test_wrong_prints_in_every_step_spoil_nothing` in `tests/torch/test_llama.py`.

**Cost.** On a CPU, one more pass over each message, and over the gradients and the state if they have spare copies, in each step.
