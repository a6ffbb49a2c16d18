# `REPLAYAUDIT_REPORT_ONLY=false` turned report-only mode on

**How it showed.** The job found a flipped bit, applied the step, and exited with 0.

**Cause.** Every value but `0` and the empty one counted as on. `REPLAYAUDIT_CHECK_DATA` and `REPLAYAUDIT_ANY_VERSION` each had a rule of their own.

**Fix.** One function reads every switch, and refuses a value that says neither on nor off. An unknown `accept`, an empty `REPLAYAUDIT_SPOOL` and a `report_only` that is a string are refused at the start too.

**Test.** `test_a_switch_means_what_it_says` and `test_a_value_that_is_not_understood_is_refused` in tests/torch/test_settings.py.

**Cost.** A job with such a value no longer starts.
