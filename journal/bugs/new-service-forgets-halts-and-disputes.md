# A run under another service forgot its halts and disputes

**How it showed.** Given a checkpoint's path under a new service, a job went on from a halted or disputed state.

**Found by** an independent review of the known bugs.

**Cause.** For its own checkpoint, a run asked only its present service.

**Fix.** The folder notes each attempt's service. If the present one is another, and does not know that attempt, the job asks the former, and refuses on a mark or without an answer. Restarts under the same service are untouched. The first version also refused if neither answered. The drills then failed, since each of their hosts reaches one service by its own address. So that case is taken for an outage, with a warning.

**Test.** `tests/exact/test_changing_service.py::test_a_run_under_a_new_service_heeds_the_one_that_it_had`

**Cost.** The old service must answer once more, or its ledger be taken along.

[A later fix](halt-is-lost-with-its-ledger.md) covers a lost ledger, and a former service that cannot be asked.
