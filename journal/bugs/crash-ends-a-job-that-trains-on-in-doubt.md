# A crash ends a job that trains on in doubt

**Found by** an independent review of recovery.

**How it showed.** The log had a gap, and the way back was beyond `--redo-at-most`. The job should train on in doubt until its end, but its first crash ended `supervise`.

**Cause.** A doubt that had been given up let the job go on only straight after a pause.

**Fix.** It does so at any start, if the run is too long for a proof or a return.

**Tests.** `TestACrashDoesNotEndAJobThatTrainsOnInDoubt`.

**Cost.** None.
