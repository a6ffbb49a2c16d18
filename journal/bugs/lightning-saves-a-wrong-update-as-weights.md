# Lightning saved a wrong update as weights, and deleted the good ones

**How it showed.** An independent review of the frameworks' adapters struck an epoch's last update under `save_weights_only`. The audit stopped the job, but only after the save.

**Cause.** An update is verified by the next tally, and a save without a grade took none.

**Fix.** It takes one first. And once the audit has stopped a job, what that saves as it ends replaces nothing.

**Test.** `test_weights_alone_are_saved_only_once_their_update_is_checked` in `tests/frameworks/test_lightning_restarts.py`.

**Cost.** One tally for each such save.
