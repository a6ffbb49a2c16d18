# A failed sample whose case was still open left no note in the folder

**How it showed.** An independent tester of exact jobs paused the agents, let a sample differ, and killed the job as the replays began. `resume` gave a corrupt `sampled` checkpoint.

**Cause.** The open doubt went only to the spools. [The note in the folder](restart-outruns-the-evidence.md) was written after the replays.

**Fix.** The auditor notes the open doubt as soon as the sample differs. That note goes once the case has written its own, which may be narrower, as in the judge.

**Test.** `test_a_failed_sample_withdraws_before_the_service_has_heard_of_it` in `tests/exact/test_named_chips.py`.

**Cost.** One small file for each such sample, while its case is open.
