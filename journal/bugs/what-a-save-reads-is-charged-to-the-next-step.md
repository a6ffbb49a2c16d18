# What a framework's save read was charged to the next step, or to none

**How it showed.** Under Lightning's `EMAWeightAveraging`, a chip got the average wrong. With a small model, the look back found the error, but charged it to the step after the checkpoint that held it. With a large one, it cleared every step.

**Found by** an independent review of the frameworks.

**Cause.** A callback's state is no part of the audit's, so its calls are logged only as the save reads them. That comes after the step's record. A read within a save was also taken to be harmless. An evaluation that followed the job's last save was in no record at all.

**Fix.** A step's record gets a further part after a framework's save, and as the job ends, with all that has come since. A framework's record says if such a part is due, so losing it keeps the doubt. A saved tensor that comes from unreplayed work keeps the doubt, whatever the user has declared of scores.

**Test.** `test_a_callbacks_average_keeps_the_doubt_of_the_step_that_saves_it`, `test_a_score_that_ends_the_job_after_its_last_save_keeps_the_doubt`.

**Cost.** The log's format is 4, and the earlier ones are still read. A job whose callback keeps a large average is not cleared past its first save.
