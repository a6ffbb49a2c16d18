# Healthy Trainer jobs with some adapters had no usable checkpoint

**How it showed.** With Transformers' own `add_adapter`, every checkpoint was tainted. With a PEFT adapter that was not named "default", the job died at its first save.

**Found by** an independent tester of the clients.

**Cause.** The read-back knew only how PEFT saves its default adapter. Transformers puts a prefix before each name, and PEFT saves other adapters in subfolders.

**Fix.** The read-back and a proof cover both. `Trainer` itself then failed to resume from an adapter of the first kind, so the audit loads that for it.

**Test.** `test_a_healthy_job_resumes_and_is_proved` in `tests/frameworks/test_peft.py`.

**Cost.** A job's further adapters are now read back too.
