# Replays of steps that are drawn at random

The log is real work with known answers. Idle spares replay it, which samples the job at no cost to it. [No job has a log yet](looking-back-under-supervise.md).

| question | options | chosen |
|---|---|---|
| Whose steps? | Any rank's in one start, as controls are replayed; or one rank's for each start | One rank's. A script that depends on its rank would make a healthy one differ on every host, and that would withdraw sound checkpoints |
| An idle spare differs | Believe it; or hold a look back at that step | A look back, by the usual rules. Only then are the chip's earlier steps replayed |

Idle spares begin after ten minutes, so a short job starts none. The host that replays go against is not named, since no single call is known. It is used last, by a later supervisor too.
The job stands still while its hosts look for the earliest error, since it would only train in vain.
