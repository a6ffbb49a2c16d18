# `doctor` passed a host without its agent

**How it showed.** It exited with 0 if the host's standing agent was dead, or shipped to another service.

**Found by** an independent review of the operator's tools.

**Cause.** It looked only at a running agent's errors.

**Fix.** It warns of both. A job's own agent is meant to end, so an agent notes in `agent.standing` whether it was meant to stay.

**Test.** `TestTheDoctorFindsAStandingAgentThatIsDeadOrAnotherServices`.

**Cost.** One more small file in a spool. An agent that has only other names for the same nodes draws the warning too, and jobs log it.
