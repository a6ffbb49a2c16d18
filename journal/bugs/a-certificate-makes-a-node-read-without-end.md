# A host's certificate can make a node read without end

**How it showed.** A certificate for `/proc/self/pagemap`, whose size is 0, made a node read 54 GB.

**Cause.** A file's size is checked, but it is then hashed to its end.

**Fix.** A file is hashed only up to its size.

**Test.** `TestNoFileIsReadPastItsCertifiedSize` in internal/checkpoint/bounds_test.go.

**Cost.** None.
