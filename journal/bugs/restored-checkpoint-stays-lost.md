# A checkpoint that was put back stayed lost

**How it showed.** Where agents check the files, the tenth newest of twelve lost checkpoints was restored, and an older one stayed recommended.

**Found by** an independent review of the service.

**Cause.** Beyond eight, lost ones were looked at again only if none was usable.

**Fix.** All that are newer than the usable one take turns.

**Test.** `TestACheckpointThatIsPutBackIsFoundBehindManyLostOnes`.

**Cost.** Up to eight more looks at missing folders in each turn.
