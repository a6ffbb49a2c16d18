# Restarts hide steps from a look back, and delete the way back

**Found by** an independent review of the limits, with a job that restarted 66 times.

**How it showed.** A look back cleared 131 of 135 sound steps, and `supervise` exited with 1. After 300 restarts it never reached the step with the error. Retention had also deleted every checkpoint between step 0 and step 256.

**Cause.** The steps to replay, the earliest error and the ways back came from the 64 ancestors that a certificate lists. Doubts came from the whole history.

**Fix.** All of them walk the history, by stretches. The ways back also keep whatever may have led to the job across a gap in it. What a checkpoint says is cleared still covers only the attempts that it lists, since a restart asks about no others.
The log is told of touching stretches as one, since each rank goes through them as it prunes.

Doublings of age could also leave no checkpoint between the ages of 8,192 and 24,576 steps. Now one is kept for each 2,048 of the last 20,000.

**Tests.** `TestRestartsChangeNeitherTheStepsToReplayNorTheWaysBack` and `TestEachErrorThatALookBackCanFindHasACloseWayBack`, in internal/judge.

**Cost.** A status in doubt lists a stretch for each attempt. A logged job keeps up to eight more checkpoints.
