# One run's recovery deleted `agent.error` while another's calls failed

**How it showed.** A host served two runs. The service of one restarted, and the file went, though that of the other was down.

**Found by** an independent review of full spools and TLS.

**Cause.** Each run wrote and deleted the same file.

**Fix.** The agent keeps a reason for each run, and writes them all.

**Test.** `TestOneRunsRecoveryLeavesAnothersTrouble` in `internal/agent`

**Cost.** None.
