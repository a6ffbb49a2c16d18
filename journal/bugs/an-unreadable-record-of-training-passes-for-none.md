# An unreadable record of training passed for none

**How it showed.** If the file `training` in a run's folder was damaged or could not be read, `status` and `supervise` concluded that no later attempt had trained.

**Found by** our own reading of the commands.

**Cause.** `readTraining` returned attempt 0 for every error.

**Fix.** Only an absent file means that. Otherwise `status` exits with 1, and says that it cannot tell; and `supervise` does not pass a job that was not heard.

**Test.** `TestAnUnheardJobPassesOnlyIfItsFolderSaysThatItDidNotTrain`, and the end of `TestAResumedRunThatIsNotHeardIsSilent`.

**Cost.** Whoever may read a run's label but not that file gets exit code 1 for an ended run.
