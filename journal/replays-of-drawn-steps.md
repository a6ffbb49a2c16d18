# Replays of steps that are drawn at random

The log is real work with known answers. A replay of it tests the replayer, which is `test-host`, and the job, which is what idle spares do.

| question | options | chosen |
|---|---|---|
| Whose steps? | Any rank's in one start, as controls are replayed; or one rank's for each start | One rank's. A script that depends on its rank would make a healthy one differ on every host, and that would withdraw sound checkpoints |
| A tested host differs | Ask a third host; or fail it | Fail it, and say that the logging chip may have erred instead. The command has no other host, and it names nobody |
| Where does the outcome go? | A new kind of entry; or the repair's note | The note, by way of the run's folder. Old ledgers and clients need nothing new |
| `repair` after a failed test | Record it anyway; or refuse | Refuse, unless it gets `--despite-test`. A repair puts the host back to work |
| An idle spare differs | Believe it; or hold a look back at that step | A look back, by the usual rules. Only then are the chip's earlier steps replayed |

Idle spares begin after ten minutes, so a short job starts none. The host that replays go against is not named, since no single call is known. It is used last, by a later supervisor too.
The job stands still while its hosts look for the earliest error, since it would only train in vain.

`test-host` once also ran the call that had convicted the host. That needs a second kind of task in every replayer, and is left out: `export` makes a reproducer of that call.

## One step after each start

One broadcast in a script's set-up once crashed every replayer, and nobody knew until the naming. So the spares now replay one step as soon as the job has reported one.

| question | options | chosen |
|---|---|---|
| Which step? | The first; one before a checkpoint; or the last that was reported | The last. A first step is unlike the others, and a checkpoint may be an hour away |
| Where does the outcome go? | The ledger; the leader's memory; or a note in the run's folder | The note. It decides nothing, and must lapse with its supervisor, so the ledger needs no new entry and the service no new call. Nodes that do not see the folder cannot show it, but `status` reads it itself |
| It fails | Stop the job; or say so | Say so, and try twice more. The job still has a way back, until it is past `--redo-at-most` |

Our first version waited for that step before any other replay. A job that reported nothing new then never had its older steps sampled, which three old tests showed.
