# After an outage, a chip of a racy job was named

**How it showed.** A job had reported that it is not deterministic. Two replays later agreed by chance, and after an outage that named a chip.

**Found by** an independent review of the service.

**Cause.** The case file overtook the report, and a verdict is final.

**Fix.** The case file carries the flag, and two hosts' copies must agree on it. The other things that a verdict depends on were in the case file already: the claims, their checks, and whether a witness is barred.

**Test.** `TestNoChipOfARacyJobIsNamedAheadOfItsReports`, which also names the chip without the flag, and `test_a_case_file_says_that_its_job_is_not_deterministic`.

**Cost.** One field in a case file.
