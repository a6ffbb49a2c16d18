# `supervise` began at step 0 while the storage was away

**How it showed.** Under an empty mount point it trained a run anew, though the service had a `clean` step 100 there.

**Found by** an independent review of the operator's tools.

**Cause.** Any missing `run.json` meant a run that had not begun.

**Fix.** Before a first start it asks the service for checkpoints in that folder, and refuses unless the folder is known to have been deleted. A mount point that is the folder's very parent still looks like that.

**Test.** `TestASupervisorDoesNotStartOverWhileTheStorageIsAway` in cmd/replayaudit/supervise_sight_test.go.

**Cost.** To begin anew, an emptied folder must be removed, and a deleted parent made again. The refusal says so.
