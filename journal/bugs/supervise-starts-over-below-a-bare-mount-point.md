# `supervise` starts over if the run's folder lies directly in a mount point that is bare

**How it showed.** With the storage unmounted, the job trained from step 0 on the local disk.

**Found by** an independent review of the operator's tools.

**Cause.** A folder that is absent while its parent is there counts as deleted.

**Fix.** None yet. To refuse an empty parent would also refuse whoever deletes their only run to begin anew, as the guide allows: both leave an empty folder. The run's own checkpoints are not touched.

**Test.** See [the later fix](supervise-starts-over-in-a-bare-mount-point.md).

**Cost.** None.
