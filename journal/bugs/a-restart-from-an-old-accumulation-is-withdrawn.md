# `verify` withdrew a restart from an old release's accumulation

**How it showed.** A DDP loop with BatchNorm had a checkpoint of 25607662 within a `no_sync` accumulation, and was restarted from it, by that release or a newer one. `verify` withdrew all that followed.

**Found by** an independent review of upgrades.

**Cause.** That checkpoint does not say that DDP's next pass broadcasts no buffers, so the restart broadcast them. The verifier's clean copy does say so.

**Fix.** A verifier that begins at a restart ignores that record if the restart had none: if it was of such a release, or loaded that release's own checkpoint and not a clean copy. A repair does not count, since it loads nothing.

The same review then found a loop that gives the bare model, without reruns. The old checkpoint lacks that DDP's buckets, so the verifier now does without them too, unless the restart found them recorded in its folder. A first version dropped every DDP's, and failed the first test: the old release did keep those that it was given.

**Test.** `test_a_restart_from_an_old_releases_accumulation_is_proved`, `test_a_restart_from_this_releases_accumulation_is_proved` and `test_a_restart_from_an_old_checkpoint_of_a_bare_model_is_proved`.

**Cost.** None.
