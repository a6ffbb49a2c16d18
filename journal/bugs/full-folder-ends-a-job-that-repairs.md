# A full folder killed rank 0 of a job that repairs, and left the others waiting

**How it showed.** Rank 0 could not write to the run's folder, and a chip erred. Rank 0 died of an `OSError`. The others waited in a rendezvous whose limit is an hour.

**Found by** an independent review of the exact library.

**Cause.** A repair needs a new attempt, which rank 0 alone notes in the folder.

**Fix.** `begin_attempt` does all its work on files before it changes the lineage, and fails on all ranks together. An exact step then raises `StoppedError`. A spoilt checkpoint is just not written again.

**Test.** `tests/library/test_failing_storage.py::test_every_rank_stops_if_a_repair_can_begin_no_attempt`

**Cost.** None.
