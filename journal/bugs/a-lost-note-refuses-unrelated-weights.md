# A lost note refuses unrelated weights

**How it shows.** A full disk keeps a run from noting an export. From then on, no job can begin from weights near that run's folder that have no note and are newer than the run. The refusal says what to delete, and that works.

**Found by** an independent review of [the fix for full disks](odd-exports-lose-their-taint.md), by reading.

**Cause.** `exports/note-lost` must take no space, so it does not say which file it is about. Nor can it be cleared, since that file may live on under any name.

**Still open.** No fix was tried. Its name could hold the file's size.

**Test.** `test_a_lost_note_refuses_no_unrelated_weights`, an expected failure.
