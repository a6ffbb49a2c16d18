# A repaired chip that was named again stopped no job

**How it showed.** A job restarted on a repaired chip. Another run named that chip, and the job trained on.

**Found by** an independent review of the exact library.

**Cause.** The job ignored, for all its life, the chips that its stale feedback had listed at the start.

**Fix.** It ignores one only until intact feedback has stopped listing it, or shows that the service has heard of this start.

The first fix had only the former condition, and the case failed again later. Nothing had undone it: a job reads its feedback every two seconds, and the repair and the second naming could both arrive between two readings.
Its test handed the job every version of the feedback, and so could not see that.

**Test.** `test_a_repaired_chip_that_is_named_again_is_news` and `test_a_second_naming_is_news_though_no_heartbeat_saw_the_repair` in `tests/exact/test_reopening.py`

**Cost.** None.
