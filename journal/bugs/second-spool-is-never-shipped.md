# A second spool was never shipped if the disk was full at the start

**How it showed.** With standing agents, a job started on full disks and convicted a chip. The disks were freed, and the service never heard of the run.

**Found by** an independent review of full spools and TLS.

**Cause.** A symlink with a long target needs a block. Making the one that leads the agent to the second spool failed in silence.

**Fix.** The agent reserves four files. A job that cannot make the link writes the path over one. If that fails too, and the job can start no agent of its own, it is refused. Always refusing was rejected, since a full disk should not stop training.

**Test.** `tests/library/test_failing_storage.py::test_a_job_on_a_full_disk_tells_the_agent_of_its_second_spool_or_is_refused`, and `TestAJobOnAFullDiskNamesItsSecondSpoolInAReservedFile` in `internal/agent`

**Cost.** 16 KiB in each spool.
