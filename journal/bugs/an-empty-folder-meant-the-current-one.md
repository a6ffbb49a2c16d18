# An empty `--data` or `--spool` meant the current folder

**How it showed.** `ledger restore FILE --data "$UNSET"` restored into the current folder, and exited with 0. `agent --spool ""` shipped an empty spool that it made there.

**Found by** giving each command bad input, and reading its exit code.

**Cause.** A required flag only had to be present.

**Fix.** It is refused.

**Test.** `TestAnEmptyFolderIsNotTheCurrentOne`.

**Cost.** None.
