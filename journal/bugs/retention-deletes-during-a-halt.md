# Retention deleted checkpoints during a halt that it had not heard of

**How it showed.** A job repaired a step that its exact self-check had passed, while the service was paused or rank 0's agent stalled. It then deleted the oldest checkpoints, from which the operator has to choose.

**Found by** independent reviews of the exact library and of the operator's tools.

**Cause.** Only fresh feedback told retention of a halt. It assumed that old feedback only keeps more. Even with a live agent, the rescue of that very step pruned first.

**Fix.** Rank 0 notes in `misses/` each disputed claim that passed the exact check, before the rescue. Nothing is deleted until the feedback certifies that step or a later one, and the service has named the chip if the job convicted it. That naming is remembered, since a review showed that a quick repair otherwise stopped retention for good. During a halt the feedback certifies nothing. A note that cannot be written holds retention back from memory.

**Test.** `tests/library/test_retention.py::test_a_job_that_sees_its_check_miss_deletes_nothing_by_older_feedback`; the next shows that retention goes on.

**Cost.** If the case's evidence is lost for good, checkpoints pile up until a person deletes the note. Each save logs its path.
