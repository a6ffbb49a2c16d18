# Two commands at once on a job's folder failed

**How it showed.** One of two commands exited with 3, "the service did not answer".

**Cause.** The first ran the service and took it along when it ended. The second took over on a new port, but went on calling the old one.

**Fix.** A command reads the address at every connection. If the service has gone, it waits for the next start, and its `--timeout` then begins again.

**Tests.** `TestACommandTakesOverAnOwnServiceThatEndsUnderIt` and `TestCommandsAtOnceFollowAnOwnServiceThatMoves` in `cmd/replayaudit`.

**Cost.** None.
