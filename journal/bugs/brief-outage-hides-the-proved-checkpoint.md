# A brief outage hid the proved checkpoint

**How it showed.** An agent lost sight of the storage for seconds. The run's only `clean` checkpoint was never offered or pinned again.

**Cause.** The outage counted as a loss. The leader then looked again only at the 8 newest lost checkpoints of all grades, and those that retention had deleted filled the 8.

**Fix.** An outage is [no longer a loss](storage-outage-loses-checkpoints-for-good.md). The 8 are counted for each grade, and while a grade has no usable checkpoint, all its older ones take turns.

**Test.** `TestALostCheckpointIsFoundAgainBehindManyDeletedOnes`.

**Cost.** A few more `stat` calls on one host.
