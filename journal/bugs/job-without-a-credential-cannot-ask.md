# A job without a credential could never ask the service

**How it showed.** With TLS set up as the guide says, only the agents had credentials. A run refused a repaired chip for ever, and no PyTorch job could restart.

**Found by** an independent review of a cluster with TLS.

**Cause.** The job asks by commands, which got no credential.

**Fix.** The agent notes its credential's path in the spool. A job that has none uses that one, if the files' modes let it. No secret is copied. A relay in the agent was not built, as it would let more users read the ledger.

**Test.** `tests/library/test_agents_notes.py`, and `TestAnAgentSaysWhereItsCredentialIs` in `internal/agent`

**Cost.** A job that cannot read it, as in another container, needs one of its own. A reader's will do.
