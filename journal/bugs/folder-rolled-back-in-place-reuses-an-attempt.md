# A folder that was rolled back in place reused an attempt's number (narrowed, and still open)

**How it showed.** The job started on new hosts, could not ask the service, took a lost attempt's number, and inherited its taints.

**Cause.** Such a folder is what it was at the snapshot, change times included, and the job took its word.

**Fix.** Each host notes its last attempt in its spool, and a new attempt is later than all of those. The job also asks the service that its agent knows, if it was given none.
If the service does not answer, and no host took part in the folder's last launch, the number comes from the clock.

An independent review found two faults in that. A job with a service of its own asked the address that its agents last had, got no answer, and skipped ahead in an ordinary restart on new host names.
That service lives in the folder and can know no more, so it is no longer asked. And a clock before 2026 gave a used number, while one after 2162 gave a number that no claim can hold, for good. The clock's number is now taken modulo 2³¹.

**What is still open.** The snapshot's own hosts may come back, none of which took part in the lost attempts, while the service is down. They and the folder are then exactly as in a plain restart.
So are new hosts, if the service answers but has heard only of the earlier attempts. A job that knows of no service at all also takes the folder's word.
Only taking every launch's number from the clock covers these. That would rename the checkpoints of every restarted run, so we have not done it.
Where a number was reused, `resume` gave no checkpoint of that attempt, whichever of the two was faulty and whichever reached the service first. So it costs training, and gives no wrong resume point.

**Test.** `test_new_hosts_without_the_service_reuse_no_attempt_of_a_rolled_back_folder` and its neighbours in `tests/exact/test_restarts.py`.
`test_hosts_that_return_to_a_rolled_back_folder_reuse_no_attempt` is an expected failure for what is open.
`test_the_last_lines_name_the_chip_and_their_commands_work` in `tests/torch/test_stops.py` restarts with a service of its own, and `test_a_wrong_clock_gives_an_attempt_that_is_new_and_fits_a_claim` has the clocks.

**Cost.** A job that starts on new hosts while the service is down waits a second, and its attempts have eight digits or more from then on.
