# `verify --follow` crossed a restart whose checkpoint was pruned

**How it showed.** A healthy loop with unsaved state and `checkpoint_keep=2` was withdrawn. Found by an independent review of the operator's tools.

**Cause.** The restart's checkpoint came first only if it was on disk, though a loop's step logs are enough.

**Fix.** A loop's pruned checkpoint counts too.

**Test.** `TestALoopsRestartIsProvedFirstEvenIfItsCheckpointWasPruned`.

**Cost.** None. A framework's pruned checkpoint still cannot be proved.
