# `REPLAYAUDIT_DIR` was ignored in silence

**How it showed.** A variable that was more than a letter or two from a known one had no effect, and nothing said so.

**Found by** an independent review of the known bugs.

**Cause.** Only near misses were refused.

**Fix.** Jobs and commands refuse any name with the prefix that neither the product nor Kubernetes uses. For the usual other words, a job says which variable was meant. Our first fix only warned of the rest, to spare scripts with variables of their own, but a warning among a job's output is not seen. `check` refuses only near misses, since the Slurm prolog passes a host that it cannot check.

**Test.** `test_a_variable_that_nothing_reads_is_refused` and `TestAMisspeltVariableIsRefusedAndAnUnrelatedOneIsNot`.

**Cost.** A script that has its own variable with the prefix must rename it.
