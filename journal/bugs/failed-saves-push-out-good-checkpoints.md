# Failed saves pushed out the second good checkpoint

**How it showed.** The storage took no shard for three intervals. Retention kept the three broken folders and one clean checkpoint. A bit rotted in that, and `resume` had nothing.

**Found by** an independent review of the exact library.

**Cause.** Retention went by manifests. A failed save has one that says `clean`, or none, which passed for `screened`.

**Fix.** Only a checkpoint that looks whole counts as one of the two newest: it has its manifest and shards, and no mark. A save that does not read back gets an empty file `failed` before it is reported, and is then deleted like a tainted one. If not even that file can be made, the manifest is renamed to it. A mark of success was rejected, since the checkpoints of earlier releases have none.

**Test.** `tests/library/test_retention.py::test_saves_that_do_not_read_back_push_out_no_good_one`, and the one before it.

**Cost.** One listing of each checkpoint when retention runs. Keeping `checkpoint_keep` whole ones was tried too, and dropped: a job on a full disk would then never free room for its next save.
