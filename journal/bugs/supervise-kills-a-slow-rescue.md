# `supervise` kills a slow rescue

**Found by** an independent review of the limits.

**How it showed.** A save took 45 s. The rescue checkpoint after a naming was killed at 30 s, and the job went back from step 29 to step 0.

**Cause.** `--grace` ignored what the job was doing.

**Fix.** The job's note of its progress counts up each second while it writes a rescue, or waits for the save before it. The grace begins anew after that. A note that stands still for two minutes ends the wait, and so does an hour.

**Tests.** `TestAJobIsNotStoppedWhileItWritesARescueCheckpoint`, and tests/torch/test_progress.py.

**Cost.** A rescue that hangs while rank 0 lives holds the job's hosts until its own timeouts end it, for up to an hour.
