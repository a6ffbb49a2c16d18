# A run that was refused after one move was accepted after two

**How it showed.** A doubtful and corrupt checkpoint was refused once its folder had been moved. After a second move the job trained from it, and its checkpoints were recommended.

**Found by** an independent tester of the core.

**Cause.** `former-runs` notes the name that the run had up to its last attempt. The second move overwrote that with a name under which nothing had trained, and of which the service knew no doubt.

**Fix.** The first name that is noted for an attempt stays.

**Test.** `test_a_run_keeps_its_name_through_two_moves_with_no_attempt_between` in `tests/exact/test_restarts.py`.

**Cost.** None.
