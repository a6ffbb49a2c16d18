# A job's own service could answer before it had read the evidence that waited

**How it showed.** A dead job's spool held claims that spoil its checkpoint, and something else held the spool's lock for a moment as `resume` started the service. Five seconds later the service answered without them.
So it did for a record that it could not read, or of a newer release. For records in a second spool it did not wait at all.

**Cause.** Some records of a dead job never settle, so the service opened after five seconds in which none had left the spools. It could not tell a record that the judge holds from one that the judge never got.
And an agent that found the lock taken was not started again.

**Fix.** The agents report which records the judge holds. The service opens only when each old record, in either spool, is gone or held. Otherwise a command exits with 3, and names the file. An agent waits for the lock.

**Tests.** `TestAnOwnServiceAnswersOnlyOnceItHasReadTheEvidenceThatWaited` and `TestAnOwnServiceDoesNotAnswerPastARecordOfANewerRelease` in cmd/replayaudit/own_service_test.go.

**Cost.** A record that cannot be read blocks commands and restarts, until it is made readable or moved away.
