# `supervise` began at step 0 directly below a bare mount point

**How it showed.** The run's folder lay directly in a mount point whose storage was away. The job trained from step 0 on the local disk, and `supervise` exited with 0.

**Found by** an independent review of the operator's tools.

**Cause.** A missing folder whose parent is there counted as deleted.

**Fix.** The parent must now show that something has left it: it has changed since it was made, and since the run's first checkpoint. If it is not empty, it must also hold something that is older than the run's last checkpoint, since a launcher's logs change a bare mount point too. Otherwise `supervise` stops, and names `REPLAYAUDIT_RESUME=from-scratch`.

At first that variable held for every later start too, so a later loss of the storage began at step 0 again. An independent review found that, and `TestAnOrderToBeginAnewDoesNotCoverALaterLossOfTheStorage` shows it.

We weighed refusing every empty parent. That would also have refused each deleted run that was alone in its parent, and passed a mount point with logs in it.

**Test.** `TestASupervisorDoesNotStartOverDirectlyBelowABareMountPoint`, beside `TestASupervisorBeginsAfreshOnceTheFolderIsDeleted`.

**Cost.** A deleted run whose parent holds only newer files needs that variable. A bare mount point in which somebody has deleted a file since the run began, or has added one beside older ones, still looks like a deletion.
