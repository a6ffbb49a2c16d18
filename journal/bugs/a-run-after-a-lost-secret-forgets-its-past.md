# The new run after a lost secret forgot its past

**How it showed.** A user followed the refusal's advice, and deleted `run.json`. When a chip of the earlier steps was named later, `resume` gave a corrupt descendant without a doubt.

**Found by** an independent review of halts and origins.

**Cause.** Only that file had the former name, so the new run had no origin.

**Fix.** The refusal keeps a copy of it, from which the next start notes the former run.

**Test.** `test_a_new_run_after_a_lost_secret_knows_the_one_before`.

**Cost.** None. If both files are lost at once there is no refusal, and so no copy.
