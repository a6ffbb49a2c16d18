# A conviction inside a gap of the ancestry tainted nothing

**How it showed.** All reports of over 64 attempts were lost. A step among them was convicted without the job's knowledge, and its descendants were recommended.

**Found by** us, while [joining the lists of ancestors](ancestry-ends-after-64-attempts.md).

**Cause.** A wrong step in a gap may have been applied, or thrown away by a repair. The judge assumed the second, since otherwise a lost report would have withdrawn a sound run for good.

**Fix.** It now assumes the first, and holds the later checkpoints back. And a gap no longer lasts: rank 0 keeps each report of ancestors in the run's folder, and sends them again at a checkpoint if the service hears the job but offers nothing recent.

Workers of 0.4.0.dev1 left a gap whenever they repaired over 64 steps between checkpoints, and cannot fill it. Their cases count as before, or an upgrade would withdraw sound runs.

**Test.** `TestAConvictionInsideAGapHoldsBackWhatFollowsUntilTheGapIsFilled`, `TestTheGapsThatAnEarlierReleasesRepairsLeftWithdrawNothing` and `test_the_reports_of_a_long_outage_list_every_attempt_and_come_again_if_lost`.

**Cost.** A small file for every 32 attempts. A job that has ended fills its gap only when it is started again.
