# A one-machine run could not begin from another's checkpoint

**How it showed.** The second run waited, and was then refused: "cannot tell whether the run that wrote it still trusts it". It passed only if it asked before its own service had started.

**Found by** an independent tester who attacked [the fix that caused it](a-former-own-service-hides-a-doubt.md).

**Cause.** That fix also asked the job's service. For a job with its own, this was the bare address in its spool, where callers without the folder's key are refused.

**Fix.** A job's own service knows no other folder's run, so it is not asked.

**Test.** `test_a_job_asks_its_own_service_about_no_other_run` in `tests/torch/test_named_chips.py`.

**Cost.** None.
