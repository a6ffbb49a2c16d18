# One outsider can have its path given for another job's name (open)

**How it showed.** One host's credential reports a one-host job under a name that no run has yet. `resume NAME`, and `supervise NAME` without `--folder`, then give its checkpoint. Asking by folder or full name is safe.

**Cause.** A lone namesake is taken as it is, and a job on one host can be certified `screened` on that host's word.

**What was tried.** Nothing yet. It is open.

**Test.** `TestOneOutsidersPathIsNotGivenForABareName` in cmd/replayaudit/outsiders_test.go, which passes while the bug shows.
