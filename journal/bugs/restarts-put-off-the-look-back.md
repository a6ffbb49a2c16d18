# Restarts put off the look back, and end its replayers

**Found by** independent reviews of the limits and of recovery.

**How it showed.** With no spare left and a crash every 500 steps, the job trained on from a wrong step, and nobody looked back. With spares, each restart of the job also killed the replayers. With the log on the hosts' own disks, a start that waited in a queue made the spares give the chip up for good.

**Cause.** The 1,000 steps before the pause counted from the last start. Replayers belonged to one start. And a log whose servers were not up yet was taken for lost.

**Fix.** The steps count from the chip's last step in doubt, also between two starts. Replayers go on through restarts, unless the job needs their hosts or serves their log. Spares that failed on such a log before the job trained try again once it does. A failure that is not hopeless is tried again after 1,000 steps, then 2,000, and so on.

**Tests.** `TestRestartsDoNotPutOffThePauseForALookBack`, `TestReplayersOutlastTheJobsRestarts` and `TestSparesTryALogOnTheJobsDisksAgainOnceTheJobTrains`.

**Cost.** A job that can never be replayed, and has no way back, is paused for that about nine more times in 576,000 steps.
