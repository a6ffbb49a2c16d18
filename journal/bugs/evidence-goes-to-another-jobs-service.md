# A job's evidence went to the previous job's service

**How it showed.** A trial job used a trial service, and the real job began on the same spools while the trial's agents lingered. They sent its evidence to the trial
service and deleted it. The real service cleared the convicted host.

**Cause.** An agent had one service, and nothing in the spool said which service a run was for. Records that a job left behind went astray in the same way.

**Fix.** Before its first record, a job writes its service's addresses to `SPOOL/services/RUN`, and the agent sends that run's records there. If the job cannot write that
and the agent has other addresses, it does not start. An agent that a job started, and whose credential the new service refuses, makes way for a new one, as before.

**Tests.** `TestEachRunsRecordsGoToTheServiceThatItsJobNamed` in `internal/agent`, and `tests/library/test_spool_service.py`.

**Cost.** One more file in the spool, which agents of 0.3.0 ignore: restart them first. If the whole service moves while a run's records wait, start the job again
with the new addresses, or delete that file.
