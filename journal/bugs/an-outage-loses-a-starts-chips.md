# An outage could lose the list of a start's chips

**How it showed.** An independent review read that a progress report replaces the last one in the spool. So if the service was down, and an exact job lost a chip before
its first checkpoint and went on from memory, the service never learnt of that chip. A later naming in another run would have left no doubt.

**Cause.** Until a checkpoint, only progress reports carry the list.

**Fix.** A report replaces only one with the same list, or with none.

**Test.** `test_a_progress_report_does_not_replace_the_last_of_an_earlier_launch` in `tests/library/test_storage.py`.

**Cost.** One more record in the spool for each start.
