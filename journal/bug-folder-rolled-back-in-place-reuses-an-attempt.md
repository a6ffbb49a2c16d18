# A folder that was rolled back in place reused an attempt's number (narrowed, and still open)

**How it showed.** The job started on new hosts, could not ask the service, took a lost attempt's number, and inherited its taints.

**Cause.** Such a folder is what it was at the snapshot, change times included, and the job took its word.

**Fix.** Each host notes its last attempt in its spool, and a new attempt is later than all of those. The job also asks the service that its agent knows, if it was given none.
If the service does not answer, and no host took part in the folder's last launch, the number comes from the clock.

**What is still open.** The snapshot's own hosts may come back, none of which took part in the lost attempts, while the service is down. They and the folder are then exactly as in a plain restart.
So are new hosts, if the service answers but has not yet heard of the lost attempts. A job that knows of no service at all also takes the folder's word.
Only taking every launch's number from the clock covers these. That would rename the checkpoints of every restarted run, so we have not done it.

**Test.** `test_new_hosts_without_the_service_reuse_no_attempt_of_a_rolled_back_folder` and its neighbours in `tests/exact/test_restarts.py`.
`test_hosts_that_return_to_a_rolled_back_folder_reuse_no_attempt` is an expected failure for what is open.

**Cost.** A job that starts on new hosts while the service is down waits a second, and its attempts have eight digits or more from then on.
