# A kill in a save sent a report-only job to step 0, or tainted it

**How it showed.** An independent review of the frameworks' adapters killed a report-only Lightning job as it saved `last.ckpt`, and the restart found none. A kill in a `Trainer` job's read-back tainted all that followed.

**Cause.** The old file was renamed away before the write, and a report-only job looks only where its script says. Whatever had no manifest was tainted.

**Fix.** Such a job copies a single file aside. A hard link would not do, since a framework may write into the file. If a folder's save never finished, the job gets the copy that was moved. If it loads a save that lacks only its manifest, it takes the lineage from that step's log, and the first tally checks the state.

**Test.** `tests/frameworks/test_lightning_restarts.py` and `tests/torch/test_ownership.py`.

**Cost.** A report-only job copies each file that it is about to replace.
