# With standing agents a framework deleted what awaited a certificate

**How it showed.** An independent review of a site's set-up gave a `Trainer` job only its agents' spool. During an outage it deleted all but two checkpoints, and a dissent then left none.

**Cause.** Retention waited only if the job itself had been given a service.

**Fix.** It also waits if the spool's agent has one.

**Test.** `test_a_job_that_has_only_a_standing_agents_spool_waits_for_certificates` in `tests/torch/test_ownership.py`.

**Cost.** Such a job keeps more during an outage, as the others do.
