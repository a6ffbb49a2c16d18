# An agent shipped no new run after 256 dead ones

**How it showed.** A standing agent had records of 256 runs that could never settle, as their other hosts' spools were lost. A new job's evidence stayed in the spool without a word, so its faulty chip was not named.

**Found by** an independent review of 0.4.0.dev4.

**Cause.** The agent served at most 256 runs, and a run with a record kept its place.

**Fix.** A run with a record is always served. The bound now holds only for runs that merely fetch feedback. To let held runs take turns would not have helped against runs whose own service is gone.

**Test.** `TestRunsThatNeverSettleKeepNoNewRunWaiting`

**Cost.** A call every ten seconds for each such dead run, up to the spool's 20,000 records.
