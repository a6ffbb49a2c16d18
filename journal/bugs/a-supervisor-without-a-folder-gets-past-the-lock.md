# A supervisor without `--folder` got past one with it

**How it showed.** Two supervisors of one run started two jobs in one folder.

**Found by** an independent review of the operator's tools.

**Cause.** One locked the folder, and the other the name.

**Fix.** Each also holds a socket for its name, and looks for one of the other kind. Two runs of one name, each with its `--folder`, still share a machine.

**Test.** `TestASecondSupervisorOfARunIsRefusedUntilTheFirstHasEnded`.

**Cost.** None. That socket ends with the supervisor, and not with its job.
