# `REPLAYAUDIT_DIR` was ignored in silence

**How it showed.** A variable that was more than a letter or two from a known one had no effect, and nothing said so.

**Found by** an independent review of the known bugs.

**Cause.** Only near misses were refused.

**Fix.** A job also refuses the usual other words for a variable that is not set, and warns of any other name with the prefix. To refuse them all would stop working jobs whose scripts use the prefix for their own variables.

**Test.** `test_a_misspelt_variable_is_refused` and `test_a_variable_that_nothing_reads_is_mentioned`.

**Cost.** A script that has its own variable of such a name must rename it.
