# A restart without the service

**Problem.** Training never waits for the service, but a restart did: without a fresh answer the job stopped after 30 s, and `supervise` waited. A large job crashes several times an hour.

A job's own newest checkpoint holds what it would have held had it not crashed. Going on from there claims nothing, and whatever the service finds later reaches the descendants.

| option | result |
|---|---|
| Take a stale node's recommendation | It may be old, and would silently discard work |
| Take the newest checkpoint that nothing in the folder speaks against | After a conviction that goes back by itself, with no view of the other runs' verdicts |
| **Take the newest, or nothing** | Chosen: `resume --if-away`. A stale node is still asked, and can only object |

- A manifest is written before its files are read back, so it is no sign of a good save. The job leaves a note in `saves/` once all ranks agree. A folder of an earlier release has none until its next save.
- The job's word counts as `screened` at best, so a doubt reaches an exact job's checkpoint too.
- A look back leaves its result in the folder. Otherwise one naming would have barred such restarts until a full proof.
- The exit code is 6, so that no script takes the path for a recommendation.
- Retention deletes nothing until the service has certified a checkpoint of the new start.
- The wait is 3 s. Under `supervise` it comes twice, after 5 s for the evidence to settle.
- `supervise` keeps the last start's hosts. A new one does not know those, and waits unless the folder has never accused a chip.

**The cost.** A halt, or another run's verdict, that only the ledger has is not seen. The steps trained meanwhile are then in doubt, as an unbroken job's would be.
