# Another run's old repair cleared a new conviction

**How it showed.** A run that had started in an outage convicted a repaired chip anew, and restarted before its agents had shipped. It trained on that chip.

**Found by** an independent review of the core.

**Cause.** Any repair that the folder had not seen counted as later than its conviction.

**Fix.** A conviction is cleared only by the repair of this run's own verdict, or by one that was recorded after the note.

**Test.** `tests/exact/test_reopening.py::test_another_runs_repair_clears_only_an_earlier_conviction`

**Cost.** None.
