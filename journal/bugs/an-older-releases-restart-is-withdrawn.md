# `verify` withdrew a healthy run that an older release had restarted

**How it showed.** A DeepSpeed job with dropout was restarted under 25607662. That release proved it in two parts, and a newer one withdrew it. So it went with a shuffled Lightning loader that has workers, and with a DDP loop that gave the bare model.

**Found by** an independent review of upgrades.

**Cause.** The verifier put back the random state, which that restart never had. Likewise the sampler's epoch, and DDP's buckets.

**Fix.** A verifier that begins at a restart whose step log is that old leaves all three as that release did.

**Test.** `test_a_restart_of_a_release_that_kept_no_generators_is_proved`, `test_a_restart_with_loader_workers_by_an_old_release_is_proved` and `test_a_bare_models_restart_by_an_old_release_is_proved`.

**Cost.** None.
