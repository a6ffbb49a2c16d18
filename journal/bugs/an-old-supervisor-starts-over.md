# A supervisor of release 0.3 started over once the service was upgraded

**How it showed.** The nodes were upgraded as the guide says, while an older `supervise` ran. After the next naming it started the job at step 0, and the job's retention deleted checkpoints.

**Found by** an independent tester of the operator's tools.

**Cause.** The service now withholds doubtful checkpoints, and left `path` empty. That release takes an empty path for a run without checkpoints.

**Fix.** Asked as that supervisor asks, the service gives the newest doubtful checkpoint with `available` false, as it does for lost files. The supervisor then stops for a person. The guide says to restart supervisors and followers too.

**Test.** `TestASupervisorOfRelease03IsNotToldThatADoubtfulRunIsNew` in `cmd/replayaudit/unheard_test.go`.

**Cost.** None.
