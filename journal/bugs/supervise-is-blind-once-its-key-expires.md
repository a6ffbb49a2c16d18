# `supervise` went blind once its credential had expired

**How it showed.** It logged that it was waiting for the service, while a named chip trained on.

**Found by** an independent review of the operator's tools.

**Cause.** A refused handshake looked like an outage, through which a job rightly goes on.

**Fix.** A call that fails after its own credential's end is a refusal. So the job is stopped after `--grace`, and the message says why.

**Test.** `TestAnExpiredCredentialIsNotTakenForAnOutage`.

**Cost.** None.
