# A restart in a script's earlier phase excuses wrong first weights of a later one

**How it showed.** A script trained two independent models, and was killed once in the first. A chip erred as it built the second. `verify` saw the difference, and only refused.

**Found by** an independent review of the PyTorch jobs.

**Cause.** A verifier trains an earlier phase without its restarts, which may have given it other bits. It does not know whether they did.

**Still open.** No fix was tried. The verifier could fingerprint that phase's last state, and excuse a difference only if that is not the logged one. Nothing is called `clean`.

**Test.** `test_a_restart_of_an_earlier_phase_excuses_no_wrong_first_weights`, an expected failure.
