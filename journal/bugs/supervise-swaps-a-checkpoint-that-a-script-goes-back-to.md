# `supervise` swapped a checkpoint that a script went back to

**Found by** an independent review of the frameworks. A second `fit` named the best checkpoint, or a person gave the script an earlier one. Under `supervise` it got the newest, without a word.

**Cause.** A name stays in the script at each restart, so `supervise` overrode every name.

**Fix.** The run's folder notes when each name was first asked for. One that led to the offer stands until the run has saved again.

**Test.** `test_supervise_overrides_a_name_only_once_the_run_has_gone_on_from_it`.

**Cost.** A small file for each name. To go back to the same checkpoint twice, use `REPLAYAUDIT_RESUME`.
