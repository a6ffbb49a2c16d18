# Checkpoints kept an order of buckets that no longer fitted

**How it showed.** A script was restarted with a layer unfrozen, and with `reruns=False`. Its next restart silently had other bits than an unbroken job.

**Found by** an independent tester who attacked the fix for [a late second DDP](a-late-second-ddp-fails-its-proof.md), which caused it.

**Cause.** An order that was loaded was never replaced, and it took the place of the folder's newer record.

**Fix.** A restart forgets an order that is not of the weights that it trains.

**Test.** `test_a_restart_that_trains_other_weights_saves_their_order` in `tests/torch/test_restarts.py`.

**Cost.** None.
