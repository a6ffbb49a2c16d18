# A stop that is easy to act on, and no figure for the cost

Both come from a review that tried the project as a new user would.

## The last lines

A stopped job of three ranks ended in 200 lines of tracebacks, and then in torchrun's report, which did not mention the audit.

| option | why not |
|---|---|
| Log a summary as the job stops | The tracebacks and torchrun's report still come after it |
| Catch the error in `replayaudit.launch` | It does nothing for a loop of one's own |
| Raise `SystemExit` | A script could no longer catch `StoppedError` as an error, and torchrun's report is still last |
| **Shorten the uncaught error, and put it in torchrun's error file** | Chosen. torchrun ends its report with that file |

The hook passes the error on to the hook before it, without its traceback, so an experiment tracker still sees the job fail.
torchrun kills the other ranks as soon as one has exited. So every rank writes the whole message, and the report repeats it for each. torchrun's own traceback, of 17 lines, remains.

The operator comes from the accused rank's alarm. If no alarm gave one, the bundle from `export` may.

A one-machine job's service lives in rank 0's child, or in whichever command is asking, and gets a new port each time. So `replayaudit dashboard` keeps a port of its own, and passes requests on.

## No figure for the cost

The demo's page said that the audit took 1.2% of the time. Unpaced, the audit of that tiny model costs 75% or more. The stopwatch divided by time that the job spent waiting for its
pace, and left out the Python around the kernels, the exchange's fingerprints and the tally. A PyTorch job's left out the checksums inside products:
it read 22 to 23% where [the benchmark](frameworks.md#cost) measured 30 and 46%.

A better stopwatch would not do. It cannot tell waiting for a slow peer from cost, nor see a cache that the audit has emptied. An honest figure needs unaudited steps to compare with, and
a job that took those could certify nothing. So we removed the stopwatch, and the figure with it.
