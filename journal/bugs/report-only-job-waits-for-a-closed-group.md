# A report-only job sometimes waited for a group that was closed

**How it showed.** When the audit broke on one rank of a report-only job, training stood still in about one run in twenty on a busy machine.
One rank was still waiting in a tally, which only `deadline_s` would have ended, while the others had gone on.

**Cause.** A rank frees the others by destroying the audit's process group. But gloo's group lasts while anything refers to it. If the broken rank had left
before rank 0 began to receive, the error was raised inside the audit's override of that operator. The audit keeps the error, and the override's frames
in its traceback held the group. If rank 0 was already waiting, there was no such frame. With that order forced, it hung every time, and with the other never.

**Fix.** A rank first lets a wait on the group time out, on which gloo closes all of its connections. An independent review found two more such hangs:
when the rank's neighbours in the tally's tree had already left, and when it had forked, as a data loader does, so that another process held its sockets.
So it tries every peer, and shuts down the sockets that gloo closes.

**Test.** `tests/torch/test_group.py` has all three. The hang first showed in
`tests/torch/test_framework.py::test_in_report_only_mode_an_audit_that_breaks_on_one_rank_stops_no_training`.
Under the same load it hung in 4 of 84 runs before the fix, and in none of 175 after it.

**Cost.** A few milliseconds, once.
