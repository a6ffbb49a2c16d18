# An older run that changed its schedule could not be proved from a copy

**How it showed.** A run of 0.4.0.dev4 had changed its scheduler's `gamma`. `verify` refused it, with the run's own command. This was never released.

**Found by** an independent review of the fixes.

**Cause.** Settings are now compared before the first step, but older step logs keep a value that the script has changed since.

**Fix.** A log says whether it drops such values. If not, they are compared beforehand only in a proof from its very start, and otherwise once a difference shows.

**Test.** tests/torch/test_older_arguments.py.

**Cost.** A step log has one more field, so 0.4.0.dev4 cannot prove this release's runs.
