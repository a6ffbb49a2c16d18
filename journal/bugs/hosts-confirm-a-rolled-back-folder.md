# Old hosts confirmed a folder that was rolled back

**How it showed.** A folder was rolled back in place, and the job started on the snapshot's hosts. With the service away, or just one follower paused, it reused an attempt and inherited its taints.

**Found by** an independent review that checked a record of clients' requests.

**Cause.** Hosts of the folder's last launch could confirm it, though others might have trained since. And the job gave `status` one second, which is as long as that waits for a silent node.

**Fix.** Only the service confirms a start's first attempt, and a restart waits three seconds for it. Otherwise the number comes from the clock. That includes a job that can never ask, for want of a credential. It was exempt at first, and could still reuse a number.

**Test.** `tests/exact/test_restarts.py::test_hosts_that_return_to_a_rolled_back_folder_reuse_no_attempt`

**Cost.** A restart without the service takes three seconds more, and gets a large attempt number. So does every restart of a job that can read no credential, under a service with TLS.

**Still open.** A job with no service at all, on hosts that had no part in the lost attempt. Its folder and its spools then have the very bytes of a plain restart, so no rule can tell the two apart. Only numbering every restart by the clock would do, which breaks each script that expects `attempt-2-`. It matters only if both attempts' spools are later shipped to one service. `test_a_job_without_a_service_reuses_no_attempt_of_a_rolled_back_folder` is an expected failure.
