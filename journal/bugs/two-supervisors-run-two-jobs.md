# A second `supervise` started a second job in the same folder

**How it showed.** The guide said that it could be started again at any time. Beside a first one, twice the workers ran. The answers stayed right.

**Found by** an independent review of the operator's tools.

**Cause.** Nothing looked for another supervisor.

**Fix.** It holds an abstract socket that is named after its folder, or else its service and run. So does its keeper, which may outlive it by `--grace`. A review got past our first version by a further spare, a link to the folder, and a start just after SIGKILL. A file's lock would need the folder to exist, and storage with locks.

**Test.** `TestASecondSupervisorOfARunIsRefusedUntilTheFirstHasEnded`.

**Cost.** None. One on another machine is not seen; `status` then warns of two jobs.
