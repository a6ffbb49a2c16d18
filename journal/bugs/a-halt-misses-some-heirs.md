# A halt missed some heirs

**How it showed.** A run was halted, and `resume` still gave a corrupt checkpoint of its heir as `clean`. In the last case below, retention deleted checkpoints during the halt.

**Found by** an independent review of halts and origins.

| when | cause | fix |
|---|---|---|
| A restore lost the halt, or another shared service has it | Only a run's own `resume` compared its folder's count of marks with the ledger's | The node does so for a known origin whose folder it sees |
| The start of a run between the two was never heard of | The origins in a known run's folder were ignored | Those that its ledger lacks are followed |
| The origin was moved or renamed before its halt | Later names were asked only about unproved states | Their own halts count for any state |
| The halt is under the run's former name | Only its present name's halt stopped retention | That of the name before does too |

**Test.** cmd/replayaudit/halted_origins_test.go.

**Cost.** A node also lists an origin's `attempts/` for each answer. If the ledger has lost any mark of that run, its heirs are in doubt until the notes are deleted. Nobody else has reviewed these fixes.

## Still open

A halt just after a move, and a moved origin's notes, have [their own entry](findings-just-after-a-move-miss-its-heirs.md). There was no time to try these:

- `lift-halt --trust` knows only the present name's checkpoints. `TestKnownBugNoCheckpointFromBeforeAMoveCanBeTrusted`.
- A run that was moved back forms a circle, in which one answer used the marks of the one before. That is [mended](../a-move-is-recorded-first.md).
