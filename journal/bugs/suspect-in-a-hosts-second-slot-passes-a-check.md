# A suspect in a host's second slot passed `check`

**How it showed.** A lone suspect trained in another exact run, under a new host name, as that host's second chip. `check` of the host passed.

**Found by** an independent review of recent fixes.

**Cause.** An exact job listed its chips only while its own run had a suspect. Otherwise the service saw only the chip that reports for each host.

**Fix.** It also lists them with its checkpoints if any host has several.

**Test.** `tests/exact/test_many_attempts.py::test_an_exact_job_lists_the_chips_that_send_no_report`

**Cost.** Such a job's reports of checkpoints carry up to 16 KiB more, as a PyTorch job's do.
