# `check` did not know a host that had trained

**How it showed.** After a run's own service had restarted, `check` said DOES NOT KNOW of the job's hosts.

**Found by** an independent review of the service.

**Cause.** Without TLS, only the present leader knew the hosts that had called it.

**Fix.** Hosts also count if a launch, certificate, case or dissent in the ledger mentions them. We did not enrol every host, which would cost entries at each start of a large job.

**Test.** `TestANewJudgeKnowsTheHostsInTheLedger`.

**Cost.** A few bytes of memory for each host.
