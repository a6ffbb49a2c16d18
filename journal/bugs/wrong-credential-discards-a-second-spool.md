# `agent --shared` with the wrong credential threw a second spool out

**How it showed.** An operator ran the runbook's command in a shell that had their own credential. Every record was set aside, and a second try with the host's credential shipped nothing, so the faulty chip was never named.

**Found by** an independent tester of the operator's tools.

**Cause.** A tag that does not match counted as damage to the record, though it may be the agent that is wrong. Nothing ever read `set-aside` again, and records beyond its thousandth were deleted.

**Fix.** An agent of a second spool deletes nothing that it sets aside, and begins by taking back what has its own host's tag.

**Test.** `TestASecondSpoolOutlastsAnAgentWithTheWrongCredential` in internal/agent/agent_test.go.

**Cost.** A second spool's `set-aside` has no limit, though it holds only what was on that disk already. A record that the service rejected is offered once more by each new agent.
