# A start on too few hosts closed an open case for good

**How it showed.** A job of four hosts died in an inquest, and was settled on one spare, or restarted on two. The claims were deleted, and the chip could never be named.

**Found by** an independent review of the exact library.

**Cause.** Any job reopened every case, and an unresolved case is closed too.

**Fix.** A job leaves a case alone if it has fewer than two other hosts, and fewer than the case's own job had.

**Test.** `tests/exact/test_reopening.py::test_too_few_hosts_leave_a_case_to_a_later_job`

**Cost.** None.
