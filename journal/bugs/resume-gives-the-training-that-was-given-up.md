# `resume` gave the training that was given up

**How it showed.** A run was proved, and then started again from step 0 on purpose, as with other settings. `resume` and `supervise` went on giving the first training's `clean` copy,
though the job's warning and the runbook say that they give the new one's. A framework's job went back to the first training too, once all its own checkpoints were in doubt.

**Cause.** The search went by grade, and then by attempt and step. It never asked which training a checkpoint was of.

**Fix.** A training is known by its first attempt. The present one is that of the newest certified checkpoint whose files are intact, even if it is in doubt, and no other's is given.
To resume from an earlier training's path makes that the present one again, and so does deleting the newer one's checkpoints.

**Test.** `TestEarlierTrainingIsNotRecommendedAfterAStartAtStep0` and `TestTrainingOfManyAttemptsIsStillToldFromEarlierTraining` in `cmd/replayaudit`.

**Cost.** A job stops where it used to go back to other training. Certificates have a new field, `first_attempt`, since a lineage lists only 64 ancestors.
