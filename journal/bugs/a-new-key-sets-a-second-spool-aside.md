# A replaced key set a second spool's evidence aside

**How it showed.** Under TLS a job's spools were full, and its hosts' keys were revoked and replaced in place. What waited in the second spools was set aside as forged, and later reports got through. So a halt was lost, and `resume` gave a corrupt state.

**Found by** an independent review of 0.4.0.dev4. It came with [the agent that takes up a new key](a-jobs-agent-keeps-a-revoked-key.md).

**Cause.** A second spool's agent knew only the key that it had started with. The host's own agent, which has a lasting key, never started again: it looked for its trouble in `agent.error`, which a full disk cannot hold.

**Fix.** We went through each order of the two events.

| the record has the tag of | the agent | now |
|---|---|---|
| the old key | starts again for the new one | It first retags what waits. To hand the old key on would let whoever stole it go on forging |
| the old key | starts later, with the new one | The library tells it where the host's lasting `agent.key` is |
| the new key | keeps the old one, which is not yet revoked | It also reads the present key |

An agent goes by its own memory of its trouble.

**What is left.** If the host's disk never had room for `agent.key`, and no agent ran when the key was replaced, nothing shows who wrote a record. That is the known issue of a lost disk and credential.

**Test.** `internal/agent/new_key_test.go`. **Cost.** One small read for each record of a second spool.
