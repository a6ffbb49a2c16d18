# `verify` withdrew a healthy run that an older release had restarted

**How it showed.** A DeepSpeed job with dropout was restarted under 25607662. That release proved it in two parts, and a newer one withdrew it.

**Found by** an independent review of upgrades.

**Cause.** The verifier put back the random state, which that restart never had.

**Fix.** A verifier that begins at a restart whose step log is that old leaves the generators to the script.

**Test.** `test_a_restart_of_a_release_that_kept_no_generators_is_proved`.

**Cost.** None.
