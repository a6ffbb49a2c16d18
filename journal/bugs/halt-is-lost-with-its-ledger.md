# A halt was lost with its ledger, and a healthy run could not leave one

**How it showed.** A job that was given a path went on from a halted or disputed state:

- if the ledger was begun anew, or restored from an old backup;
- under a new service, if neither answered, if the new one had TLS and was paused, or if `attempts/N.shared` was emptied;
- if the run was also moved or renamed;
- if the spools' backlog had reached the new service, which then seemed to have the ledger.

And a healthy run was refused under another authority's TLS, as it could not ask its former service.

**Found by** independent reviews of the known bugs and of the core.

**Cause.** Only the ledger knew whether it held anything against a run. Without its answer, the job had to guess: it went on in some cases, and refused in others.

**Fix.** Feedback says how many halts and disputes the run has had, and whether its attempt is tainted. Agents note that in the run's folder, as the names of empty files, before they delete the evidence that caused it.
A service with fewer has not got the ledger. The job then needs the former service's answer, or is refused with a way on. The job's own notes of misses count too. If the notes say that there were none, the former service's silence is only a warning. Moved and renamed runs follow the same rule.

We rejected refusing every run that its service does not know, which stops healthy runs after a lost ledger. Noting the former credential's path fails when that is replaced in place. To copy all of the judge's marks into each feedback would cost every agent's call.
A backlog still follows its run to the service that the newest job names. Otherwise a corrected address, or a ledger that was moved, would strand it.

**Test.** `tests/exact/test_changing_service.py`

**Cost.** An empty file for each attempt, and two fields of feedback. A run that was ever halted or disputed asks one more question as it starts, and needs its ledger or an operator's word. A dispute leaves no note if no agent can write in the folder, or if none is running when another run's dispute causes it. In that last case the new service follows the origin itself.

**Since.** [Silence is no longer a pass](../silence-is-not-a-pass.md): the folder also notes which ledger it was.
