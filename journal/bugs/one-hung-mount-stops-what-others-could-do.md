# One hung mount stopped what other machines could do

**Found by** an independent review of the core, on slow and hung storage.

**How it showed.** In four ways. An agent whose mount hung kept the task of checking files, so a deleted checkpoint stayed recommended. One on slow storage threw its findings away. A leader's hung mount stopped retention, and made every node's status stale. And one run's hung storage kept an agent from shipping any run's second spool, so a convicted chip passed `check`.

**Cause.** Each waited for a look without a bound, or dropped a result that came late.

**Fix.** An agent gives the task back after 15 s without a result, and waits twice as long the next time. A late result goes with the next call. A leader leaves the files to an agent once a look has taken 10 s, and a follower answers itself for a run that is stale at the leader. Each second spool has its own look.

**Test.** `internal/agent/hangs_test.go`, `TestALookThatOutlastsItsCallIsGivenToTheNext`, `TestRetentionGoesOnThoughTheLeadersMountHangs`.

**Cost.** A follower's own account of a run lacks the progress since its last entry.
