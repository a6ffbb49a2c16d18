# A run from the export of a wrong update was `screened`

**How it showed.** An independent review of the fixes called `save_pretrained` after an update that got its chip named, and proved the step before. A run from that export was let in and offered.

**Cause.** An update is verified in the next step, so the export's note had the lineage of the step before.

**Fix.** A note that is written while an update is open has that update's step and grade. If the update then fails any check, the note is written again as tainted. The step alone would not do: after a repair that step can be proved, and the file is still wrong.

**Test.** `test_only_the_export_of_a_wrong_update_is_tainted` in `tests/torch/test_writes_in_an_open_update.py`.

**Cost.** Such an export is tainted even if only another replica's update was wrong, or a witness erred.
