# Open: a restored folder can reuse an attempt's number

**How it shows.** If the hosts are new and the job cannot ask the service, a healthy job inherits the lost attempt's taints and certificates, and its checkpoints are not offered.

**Cause.** A job takes one more than the newest number that it finds, and the judge knows work and checkpoints by that number alone.

**What was tried.** Nothing yet.

**Test.** `tests/exact/test_restarts.py::test_a_restored_folder_reuses_no_attempt_though_the_service_cannot_be_asked` is an expected failure.
