# A job crashed on storage without hard links

**How it showed.** `doctor` passed such a folder, and the job died of a bare `OSError`.

**Found by** an independent review of what other projects' users report.

**Cause.** A file that must be new was put in place by a hard link.

**Fix.** Where there are none, the name is taken by an exclusive create, and the draft is renamed over it. Readers of `key` and `secret` wait while they are empty. A folder that cannot be synced, and a spool without locks, are accepted too.

**Test.** `tests/library/test_failing_storage.py::test_a_job_trains_on_storage_without_hard_links`

**Cost.** On such storage, a kill at a run's first start can leave an empty `key`. The next start says so.
