# A kill between two hosts' reports failed a generated job

**How it showed.** Job 15 of the seed 446278912 waited 60 s for its spools, and failed. Rank 1 was killed while a checkpoint was being reported in the background, after rank 0 had spooled its report and before its own.

**Cause.** It lay in the test. A certificate needs two hosts' reports, so the one can never settle, and its agent rightly keeps it. `catch_up` demanded empty spools.

**Fix.** After a kill, and only then, it lets one record stay, if that reports a checkpoint and needs a second host's. It still waits just as long.

**A second one.** Jobs 91 and 99 were to be killed once they had a checkpoint, and went by that checkpoint's folder. They died while their first save was still in the background, and so had nothing to restart from. A loop now goes by the run's note of what it has reported.
