# `doctor` and `check` ignored what the workers call their host

**How it showed.** With `REPLAYAUDIT_HOST` set, as the guide advises for Kubernetes, `doctor` failed a sound host and passed a wrong credential. A plain `check` passed on a named host.

**Found by** an independent review of the operator's tools. We found `check` by looking for the same mistake.

**Cause.** Both took the machine's own name.

**Fix.** Both take the variable first, unless it has `{rank}`.

**Test.** `TestThisHostIsWhatItsWorkersCallIt`.

**Cost.** None.
