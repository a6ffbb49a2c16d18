# One function decides whether a checkpoint may be used

**Problem.** In Go, five places each had a rule of their own: the judge's offers, the server's choice among files, its listing, the eviction of old certificates, and the marks that other runs inherit. A new kind of bar had to be added to each.

| option | outcome |
|---|---|
| [Facts and standing](facts-and-standing.md), which also derives every doubt anew | Built, and deleted unused. It had bugs that the judge had mended |
| **Keep how facts are derived, and gather only the decision** | Chosen. `usable.Decide` takes facts and the caller's terms, and returns the first bar |

No further fact lifts a bar, which a test checks for all 65,536 combinations. So a caller asks before it reads any file, and again afterwards.

**Old against new.** A copy of the tree ran the old rules beside the new at these places, through the judge's simulated histories, the stored ledgers, and the tests of the server and the commands.
Over 113,000 decisions were compared, and none differed. No listing in those had an overwritten checkpoint, so only the function's own test covers that.

**One difference is now plain to see, and was kept.** A listing leaves out three facts that an offer heeds: that an operator has gone back past a checkpoint, that the run has begun again, and that an origin is unread. It says what would load by its path.

**Still decided elsewhere.**

- `notes.Marks` takes an offer back if the ledger has lost a halt. It needs the folder, so the caller applies it.
- `run.newest` and `client.CheckStepZero` choose among usable checkpoints, and refuse step 0 in place of other work.
- The library's `record/marks.py` decides while the service is away.
