# `end` did not end a run whose last start was never heard

**How it showed.** Seconds after each `end`, the run was silent again.

**Found by** an independent review of the service.

**Cause.** The folder's attempt was still higher than the one that `end` recorded.

**Fix.** An operator's end covers every attempt that had begun by then. It is also recorded for a run that the nodes take for ended, since `status` may see a folder that they do not.

**Test.** `TestAnOperatorsEndCoversTheAttemptsThatHadBegun`.

**Cost.** One field.
