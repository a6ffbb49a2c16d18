# Weights that a script loaded after `Audit(...)` lost their run's marks

**How it showed.** A run loaded another's withdrawn weights where the guide says to, between the audit's start and its loop. It was proved `clean`. So was one that read a file of data between reading those weights and loading copies of them.

**Found by** an independent review of the PyTorch fixes.

**Cause.** The weights' sources were read only as the audit started. And copies were traced only to the very last file that was read.

**Fix.** They are read again as the loop begins. Copies are traced to the newest of the files that share the most shapes with them.

**Test.** `test_a_sound_export_is_usable_until_its_run_is_in_doubt` in `tests/torch/test_bare_files.py`.

**Cost.** One tally at step 0.
