# Workers got the operator's credential

**Found by** an independent review of the operator's tools.

**How it showed.** Under the Slurm example with TLS, every start failed if only the login node had that folder. Otherwise every worker could act as the operator.

**Cause.** `supervise`, `verify` and `look-back` passed `REPLAYAUDIT_CREDENTIAL` on, and `srun` exports it.

**Fix.** They leave the variable out if it names an operator's or a node's credential. Workers then use their agent's.

**Test.** `TestWorkersAreNeverHandedAnOperatorsOrANodesCredential`.

**Cost.** A job that asked the service as the operator now needs its host's credential or a reader's.
