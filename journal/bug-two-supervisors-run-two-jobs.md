# A second `supervise` started a second job in the same folder

**How it showed.** The guide said that it could be started again at any time. Beside a first one, twice the workers ran. The answers stayed right.

**Found by** an independent review of the operator's tools.

**Cause.** Nothing looked for another supervisor.

**Fix.** It holds an abstract socket that is named after its folder, or else its service, run and hosts. A file's lock would need the folder to exist, and storage with locks.

**Test.** `TestASecondSupervisorOfARunIsRefusedUntilTheFirstHasEnded`.

**Cost.** None. One on another machine is not seen; `status` then warns of two jobs.
