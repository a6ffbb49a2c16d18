# The replay log on each host's own disk

**Problem.** A large run logs about 1 TB a host. The named host is drained, and its part is needed too.

| question | options | chosen |
|---|---|---|
| Who serves a host's files? | The job's own workers; the agent; a server of its own | Its own. Workers are gone in a pause, and the agent would need each run's secret and ends when idle |
| Who makes the copy? | The neighbour pulls; the writer's thread pushes; a further thread pushes | A further thread. Pulling leaves the last steps behind when a job ends, and a neighbour that hangs must not give the writer a gap |
| Where? | A fixed partner; erasure coding | The next host in the roster. It takes twice the bytes, and two neighbours that are both lost leave the doubt |

The copier goes by the files' sizes, so an outage, a late server and a wiped disk are one case. The server knows nothing of the format, since a reader checks everything anyway.
If a rank's files fail a check, the reader takes the other copy. Python's library cannot make a certificate, so the server leaves its own in the run's folder, and clients show a hash of the run's secret.

**Limits.** A host that dies loses the steps that had not yet been sent. Earlier launches' files are not copied again after a loss. A reader asks once for each frame that it indexes, which has not been timed beyond three hosts.

**A supervised incident.** A 3M-weight Llama on three hosts had an unseen error and a later naming, and ended on the fault-free weights. The spares read the named host's part while the job ran on.
But the job ended before the look back did, and `supervise` ends all that a job has started. The spares then waited twice 120 s for servers, before the job's own hosts finished the work. That took 270 of the incident's 424 s.
`supervise` now stops the spares as the job ends, and the job's hosts take over their results. The other option was to let the servers outlive the job, but a scheduler ends them whatever we do.
