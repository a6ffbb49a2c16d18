# Replays of steps that are drawn at random

The log is real work with known answers. A replay of it tests the replayer, which is `test-host`, and the job, which is what idle spares do.

| question | options | chosen |
|---|---|---|
| Whose steps? | Any rank's in one start, as controls are replayed; or one rank's for each start | One rank's. A script that depends on its rank would make a healthy one differ on every host, and that would withdraw sound checkpoints |
| A tested host differs | Ask a third host; or fail it | Fail it, and say that the logging chip may have erred instead. The command has no other host, and it names nobody |
| Where does the outcome go? | A new kind of entry; or the repair's note | The note, by way of the run's folder. Old ledgers and clients need nothing new |
| `repair` after a failed test | Record it anyway; or refuse | Refuse, unless it gets `--despite-test`. A repair puts the host back to work |
| An idle spare differs | Believe it; or hold a look back at that step | A look back, by the usual rules. Only then are the chip's earlier steps replayed |

Idle spares begin after ten minutes, so a short job starts none. The host that replays go against is not named, since no single call is known. It is used last, for as long as that supervisor runs.
The job stands still while its hosts look for the earliest error, since it would only train in vain. [An independent review](independent-review-of-drawn-steps-and-standings.md) first ran idle replays with real replayers, and mended what it found.
