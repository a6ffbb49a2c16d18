# A reader's key stopped a verifier

**How it showed.** With standing agents and a reader's key, as the guide has it, `verify` gave its workers the service's address, and they refused that key.

**Found by** an independent review of PyTorch and the frameworks.

**Cause.** A running agent excused a job without a credential, but not one with a reader's.

**Fix.** It excuses any credential that is not a host's.

**Test.** `TestAReadersKeyDoesForAJobWhoseAgentIsRunning`.

**Cost.** None.
