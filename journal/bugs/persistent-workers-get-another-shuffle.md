# A Lightning restart with persistent workers got another shuffle

**How it showed.** After a restart in a later epoch, two loaders gave other rows than the run had. Some rows of that epoch came twice, and some never. If the run had drawn the next batch, the restart was refused.
One shuffled loader is enough, if it draws its order from the global generator, as on one device.

**Found by** an independent review of the fixes of restarts.

**Cause.** Persistent workers are seeded once, so a restart hides that draw. It put the generator back after the whole iterator was made. But an iterator with workers also fetches ahead, so the shuffle was drawn after the seed, and then hidden too.

**Fix.** Only the seed is drawn from a copy of the generator. The step log says so, and a verifier restarts in the old way where the run did.

**Still open.** With `reload_dataloaders_every_n_epochs` no seed is hidden. Hiding it would be wrong for a save in the epoch that a restarted job began with, whose noted random state comes before that seed. So it was left.

**Test.** `test_persistent_workers_get_an_unbroken_jobs_order` and `test_an_old_releases_restart_with_another_order_is_proved`. `test_persistent_workers_keep_their_order_if_the_data_is_reloaded` is an expected failure.

**Cost.** If an earlier release's restart began an epoch in the other order, a restart within that epoch may be refused. `REPLAYAUDIT_CHECK_DATA=0` goes on.

**Closed** for reloads too, by [the rule for restarts](../restarts-are-unbroken-or-the-frameworks.md).
