# A host's certificate can make a node read without end (open)

**How it showed.** A certificate for `/proc/self/pagemap`, whose size is 0, made a node read 54 GB.

**Cause.** A file's size is checked, but it is then hashed to its end.

**What was tried.** Nothing yet. It is open.

**Test.** `TestNoFileIsReadPastItsCertifiedSize` in internal/checkpoint/bounds_test.go, which passes while the bug shows.
