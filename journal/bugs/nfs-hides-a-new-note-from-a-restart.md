# NFS could hide a new note from a restart

**How it showed.** By reading, and in a model of NFS: a host that had looked for `doubtful/` shortly before could be told again that there is none.

**Found by** an independent review of what the code assumes of other systems.

**Cause.** A client caches an absence until it sees that the folder has changed, which it checks about once a minute, or when that folder is opened.

**Fix.** A job opens the run's folder before it reads notes. The commands and the nodes, which we first missed, now do so too.

**Test.** `tests/torch/test_other_clusters.py::test_a_start_sees_a_note_that_its_host_has_cached_as_absent`, and `TestAnAbsentNoteIsBelievedOnlyOnceItsFolderWasOpened`. We had no NFS to try.

**Cost.** A few calls at each start.
