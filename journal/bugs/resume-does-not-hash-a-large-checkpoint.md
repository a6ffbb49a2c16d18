# `resume` recommended a large checkpoint that had rotted

**How it showed.** Above 1 GiB or 64 ranks, a checkpoint whose bytes had changed at the same size was printed with exit code 0. So was one whose files gave an I/O error.

**Found by** an independent review of the known bugs.

**Cause.** Hashing was left to the job that loads it. But a person may load it without the audit.

**Fix.** `resume` hashes all that the certificate or the manifest has a digest of. Jobs give `--quick`, and `supervise` does the same. An I/O error is a refusal: to fall back would give up work for an error that may pass.

Of a large checkpoint of the audit's own, `.metadata` is still checked only by its size, since the manifest has no digest of it.

**Test.** `test_a_job_that_finds_rot_falls_back_by_itself_and_the_service_learns_of_it` and `test_a_large_checkpoint_that_has_lost_a_file_is_not_offered`. `TestResumeRefusesOnAnIOError` has the I/O error.

**Cost.** One read of the checkpoint, by one process.
