# A query by root locked the owner out of a run

**How it showed.** After one `replayaudit status FOLDER` by root, the owner's `resume` and restart hung.

**Cause.** The command ran the job's service itself, and every start rewrites the ledger for its writer alone.

**Fix.** Root's command runs the service in a child process, as the ledger's owner. Any other user's command does not start it, and says whose it is.

**Test.** `tests/library/test_own_service.py`, which needs root.

**Cost.** That child has the owner's user and the ledger's group, and no other groups. A folder that an earlier release has spoilt needs `chown -R`.
