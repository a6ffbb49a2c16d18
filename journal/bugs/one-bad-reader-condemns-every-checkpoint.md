# One host that misread files got every checkpoint marked as damaged

**How it showed.** At a restart one host read a wrong bit in each large file, and all checkpoints got `damaged.txt`. A host whose reads gave `ESTALE` during one save became the lone suspect. Found by an independent review of reports from shared storage.

**Cause.** The second reading counted damage that any rank found in any file, so the host confirmed itself. A writer took an I/O error in its own file for damage, even if another host had just read that well.

**Fix.** A mark takes two hosts that get the same from the same file. A job on one host may pass over one checkpoint, and takes its marks back unless it reads the next one well. A writer answers only for a file that its reader found wrong, and never for an I/O error.

**Test.** `tests/torch/test_bad_readers.py`. `test_state.py` still has every kind of damage marked.

**Cost.** On one host, two damaged checkpoints in a row must be moved away by hand.
