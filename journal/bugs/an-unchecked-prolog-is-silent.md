# A prolog that could not check its host told nobody

**How it showed.** With a mislaid credential, or no service, the Slurm prolog passed every host, and left no trace.

**Found by** our own reading of the hooks.

**Cause.** It wrote the reason to its output, which Slurm discards if it passes.

**Fix.** It also writes an error to the system log. It still passes, or an outage would drain the fleet.

**Test.** `TestAPrologThatCannotTellPassesTheHostAndLogsAnError`.

**Cost.** One line in the log for each such job and host.
