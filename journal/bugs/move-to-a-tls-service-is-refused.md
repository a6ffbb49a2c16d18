# A run could not move to a service with TLS

**How it showed.** The former service had no TLS and was up, but the job was refused for want of its answer.

**Found by** an independent review of recent fixes.

**Cause.** The job asked it with the new service's credential.

**Fix.** The folder notes that an attempt's service had no TLS. Only such a service is asked again without the credential. To do that for any service would let whoever holds its address answer for it.

**Test.** `tests/exact/test_changing_service.py::test_a_run_moves_from_a_plain_service_to_one_with_tls`

**Cost.** An empty file for each attempt, and up to three seconds at that start.

[A later fix](halt-is-lost-with-its-ledger.md) covers a lost ledger, and a former service that cannot be asked.
