# After a restart of the service, a tainted run was shown as clean

**How it showed.** A job applied a wrong step at 130, and ended at 150, between checkpoints. After the node restarted, `status` showed step 150 as `clean`. `supervise` reads the same field.

**Cause.** The grade came from the last report in the leader's memory, or else from the last certificate, while the step came from the ledger. The replay share, the job's size,
the named chips in use and the count of dropped records were forgotten too.

**Fix.** An `Activity` entry carries the newest report and that count. The first report of an attempt that descends from a bad step is not settled until a `Taint` entry
carries it, so a job that is killed is covered too. Only the list of hosts that were heard from, and the agents' counts of records set aside, still wait for the agents to call again.

**Test.** `TestTheStatusOfAnEndedRunDoesNotRestOnTheLeadersMemory` in `internal/server`, and `TestANewJudgeKnowsThatTheJobWentOnFromABadStep` in `internal/judge`.

**Cost.** Two new fields in ledger entries, which older releases ignore, and at most one more entry for each tainted attempt.
