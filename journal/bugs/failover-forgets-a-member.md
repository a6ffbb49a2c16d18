# A failover forgot a member

**How it showed.** A host's records were settled, and the leader and its agent died within a second. Once it was named, `check` passed.

**Found by** an independent review of the service.

**Cause.** Its enrolment waited in memory for a batch.

**Fix.** A first call with evidence waits for the enrolment. Calls that arrive meanwhile share the next entry.

**Test.** `TestAHostIsEnrolledBeforeItsRecordsAreSettled`.

**Cost.** With TLS, more and smaller entries when a run's hosts first call.
