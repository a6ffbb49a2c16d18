# A Lightning job with `max_steps` could not restart

**How it showed.** Each restart from the end of an epoch was refused for being at the wrong position in its data.

**Cause.** With `max_steps`, Lightning takes every loaded epoch for unfinished, and runs one more batch in it.

**Fix.** If the epoch had ended on its last batch, the adapter clears that flag, as Lightning does under `max_epochs`.

**Test.** `test_a_job_with_max_steps_restarts_bit_for_bit` in `tests/frameworks/test_lightning.py`.

**Cost.** One more private name of Lightning's.
