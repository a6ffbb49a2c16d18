# A restored folder reused an attempt's number

**How it showed.** If the hosts are new and the job cannot ask the service, a healthy job inherits the lost attempt's taints and certificates, and its checkpoints are not offered.

**Cause.** A job takes one more than the newest number that it finds, and the judge knows work and checkpoints by that number alone.

**Fix.** The folder notes the change time of its first attempt's file, which no copy can keep. If that differs, the next attempt's number is the seconds since 2026.

A file system that is [rolled back in place](folder-rolled-back-in-place-reuses-an-attempt.md) keeps that time.

**Test.** `tests/exact/test_restarts.py::test_a_restored_folder_reuses_no_attempt_though_the_service_cannot_be_asked`.

**Cost.** In a folder that was copied, restored or given another owner, attempts have numbers of eight digits or more.
