# The library took notes that it could not read for none

**How it showed.** With `withdrawn/`, `doubtful/` or the manifest unreadable, a new run began from a marked checkpoint as if it had no mark. With `convicted` unreadable, a job started on a convicted chip, and the next conviction erased the others.

**Found by** an independent review of the known bugs.

**Cause.** `_read_checked` and several callers suppressed every `OSError`, and so does `Path.glob`.

**Fix.** `is_there`, `read_if_there` and `files_in` take only "no such file" for absence. `World.from_storage` raises one rank's error on all.

| what cannot be read | what follows |
|---|---|
| `withdrawn/`, `doubtful/`, `dissents/`, `refuted/`, a proof's dissent, a manifest, the folder of another run, `origins/`, `former-runs/` | no start from that checkpoint |
| `run.json`, `convicted`, `repairs`, `suspect-hosts`, `accused-links`, `open-claims/`, `inherited`, `resumed-from`, `saves-in`, the attempts' notes, `agent.service` | no start |
| the same, when a running job would add to them | it leaves them as they are |
| `launches/`, in an inquest | the doubt goes back to the run's start |
| `verifying`, `misses/`, a manifest, in retention | it keeps the checkpoints |
| `ended` | the worker goes on waiting, and asks again |
| the feedback | as before it counts as empty, which deletes nothing and clears no chip |
| in the agent: a second spool, or `overflow/` | it warns, tries again, and does not exit as idle |
| in the agent: `agent.key` | the record waits, and is not set aside |

**Test.** `tests/library/test_failing_storage.py`

**Cost.** A job does not start while its notes cannot be read. A new attempt takes one more round on the side channel.
