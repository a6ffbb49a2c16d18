# A report-only job sometimes waited for a group that was closed

**How it showed.** When the audit broke on one rank of a report-only job, training stood still in about one run in twenty on a busy machine.
One rank was still waiting in a tally, which only `deadline_s` would have ended, while the others had gone on.

**Cause.** A rank frees the others by destroying the audit's process group. But gloo's group lasts while anything refers to it, and rank 0's was still
alive in the run that was examined. What referred to it was not found, nor why gloo did not wake the waiting rank.

**Fix.** A rank first lets a wait on the group time out, on which gloo closes all of its connections.

**Test.** `tests/torch/test_group.py` keeps a reference on purpose. The hang first showed in
`tests/torch/test_framework.py::test_in_report_only_mode_an_audit_that_breaks_on_one_rank_stops_no_training`.
Under the same load it hung in 4 of 84 runs before the fix, and in none of 175 after it.

**Cost.** A few milliseconds, once.
