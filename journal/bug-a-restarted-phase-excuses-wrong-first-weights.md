# A restart in a script's earlier phase excuses wrong first weights of a later one

**How it showed.** A script trained two independent models, and was killed once in the first. A chip erred as it built the second. `verify` saw the difference, and only refused.

**Found by** an independent review of the PyTorch jobs.

**Cause.** A verifier trains an earlier phase without its restarts, which may have given it other bits. It does not know whether they did.

**Fix.** As a framework's phase ends, each rank fingerprints its weights, buffers and global generators. A later phase's step logs hold those fingerprints. The verifier takes its own, and a restart excuses nothing if they are the same.

**Test.** `test_a_restart_of_an_earlier_phase_excuses_no_wrong_first_weights`, and for a healthy run `test_an_earlier_phase_whose_restart_had_other_bits_withdraws_nothing`.

**Cost.** One pass over the weights as a job ends, and one more field in a step log. If a later phase's first weights come from other state that the restart lost, such as an average that no checkpoint holds, it is now withdrawn where it was refused.

**Still open.** The verifier still only refuses if the fingerprints differ or are missing: after an inexact restart, with an unseeded generator, under DeepSpeed, whose end the audit does not see, or with logs of an earlier release. It cannot tell whether the later phase depends on what differs. Nothing is called `clean`: `test_an_inexact_restart_of_an_earlier_phase_excuses_no_wrong_first_weights`.
