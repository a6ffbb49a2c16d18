# `status` was healthy though the last save had failed

**Found by** an independent review of the tools, with a disk that filled before a job's last save.

**Cause.** `status` knew lost and withdrawn checkpoints, but not one that was tainted as it was written.

**Fix.** Asked about a finished run, it lists such a last checkpoint as unusable, and exits with 1. That costs one more request.

**Test.** `TestARunsEndIsSpoiltIfEachSaveOfItIsTainted`.

**Left.** The job still exits with 0, after a warning. An error from `finish` would keep the script from exporting what is then the only copy of its model. `supervise` and `deliver` refuse such an end.
