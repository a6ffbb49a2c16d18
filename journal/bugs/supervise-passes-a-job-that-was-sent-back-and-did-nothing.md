# `supervise` passes a job that was sent back and did nothing

**Found by** an independent review of recovery.

**How it showed.** A script leaves with 0 if its final file exists. A look back found an error and sent the job back. It did nothing, and `supervise` exited with 0 on the withdrawn weights.

**Cause.** The last checks looked only at the checkpoints of the last start.

**Fix.** A doubt or a spoilt save that is ahead of the job counts, whichever start made it. A job that was sent back must train, even with `--accept-doubtful`.

**Tests.** `TestAJobThatIsSentBackAndDoesNothingHasNotEndedWell`.

**Cost.** Such a script ends `supervise` with 1, until its final file is deleted.
