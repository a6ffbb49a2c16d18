# SIGTERM put Lightning's ranks out of step

**How it showed.** An independent review of the frameworks left it as a lead. One rank got SIGTERM within a step.

**Cause.** Lightning's handler broadcasts on the job's group, wherever the signal finds each rank. Its peers may be in a sum, or in one of the audit's collectives.

**Fix.** The handler only sets a flag. After each step and each validation the ranks agree on it, and Lightning then ends the job. A save on that exception is between steps, and is certified.

**Test.** `test_sigterm_ends_all_ranks_between_steps_with_a_certified_save`.

**Cost.** Each Lightning step has one more small collective. A signal during a validation waits for its end.
