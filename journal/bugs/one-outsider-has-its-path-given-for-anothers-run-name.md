# One outsider can have its path given for another job's name

**How it showed.** One host's credential reports a one-host job under a name that no run has yet. `resume NAME`, and `supervise NAME` without `--folder`, then give its checkpoint. Asking by folder or full name is safe.

**Cause.** A lone namesake is taken as it is, and a job on one host can be certified `screened` on that host's word.

**Fix.** Under TLS, `NewestClean` refuses a bare name while only single hosts back the runs of that name and one has a checkpoint. `supervise` without `--folder` asks by that name before it takes a path.

**Test.** `TestOneOutsidersPathIsNotGivenForABareName` in cmd/replayaudit/outsiders_test.go.

**Cost.** Under TLS, a job on one host must be resumed by its folder or full name. One outsider can make a bare name be refused until the real run has begun.
