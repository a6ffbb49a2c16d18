# A start at step 0 destroyed a framework's earlier checkpoints

**How it showed.** A second `Trainer` job began at step 0 in the same folder, and overwrote or rotated away the certified checkpoints.

**Cause.** Only `Audit`'s own retention knew about other lineages.

**Fix.** Frameworks ask `RunFolder.needs` too. Any good checkpoint is moved aside before its name is used again, and only a certificate in
the job's own past can replace one.

**Test.** `tests/torch/test_keeping.py::test_starting_again_destroys_none_of_the_earlier_training`, and
`tests/library/test_storage.py::test_only_a_certificate_in_the_jobs_own_past_replaces_a_checkpoint`

**Cost.** Another lineage's checkpoints stay until a person deletes them.
