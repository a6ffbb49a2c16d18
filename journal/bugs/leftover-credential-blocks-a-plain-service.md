# A former agent's credential blocked a service without TLS

**How it showed.** By reading: a job that named a plain service, at the addresses of an earlier one with TLS, would call it with the old credential and start its agent with that.

**Found by** an independent review of recent fixes.

**Cause.** `agent.credential` outlasts its agent.

**Fix.** A job that names its service takes that credential only from an agent that is running.

**Test.** `tests/library/test_agents_notes.py::test_a_job_without_a_credential_asks_its_agents_service_with_the_agents`

**Cost.** While its host's agent is down, such a job needs a credential of its own, as in earlier releases.
