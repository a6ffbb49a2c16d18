# A note with a bad checksum read as empty

**How it showed.** With `convicted` or `suspect-hosts` damaged, a job started as if the run had no such chip, and the next note erased the rest. A damaged `inherited` or list of chips dropped what a run owed to another.

**Found by** the developer who mended the notes that cannot be read.

**Cause.** `_read_checked` gave the same answer for damage as for "no such file".

**Fix.** Damage, or a file that was cut to nothing, raises the same `OSError` as a note that cannot be read. So a job does not start, and a running one leaves the file as it is. The message names the file, and says to restore or delete it. Some notes need no refusal:

| damaged note | what is assumed |
|---|---|
| `attempts/stamp` | the folder was restored, so attempts skip ahead |
| a launch's `.chips` or `.sample` | it had any chip, and passed no sample |
| the time in `.one-host` or `.heir` | it began before any repair |
| `ended` | the worker goes on waiting |
| `accused-links` | none, so a faulty chip is singled out later |

**Test.** `test_a_damaged_note_stops_a_start_until_it_is_deleted`, and the two after it in `tests/library/test_failing_storage.py`.

**Cost.** A person must act before such a run restarts. After a deletion, only the service knows what the note said.
