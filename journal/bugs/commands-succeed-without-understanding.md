# Commands exited with 0 for what they had not understood

**How it showed.** `ledger member` and `ledger back-up FILE` printed the help. `check --host h1,h2` passed a list with a named host. Windows line ends in its `env` file made the Slurm prolog pass every host, and a missing file made it drain every host. `REPLAYAUDIT_ACCEPT_DOUBTFUL=1`, left over from a job, made a plain `resume` give an unproved path.

**Found by** an independent review of typed input and the operator's tools.

**Cause.** `ledger` took any arguments, `check` any text for a name, and the prolog read its file with `.`. The variable implied `--accept best`, as the flag does.

**Fix.** The first two exit with 2, and so does `serve` for a quota that is no size. The prolog drops carriage returns, and treats a missing file like a service that is away. Only the flag implies a grade. `ledger` is our only command with subcommands, and every other one counts its arguments.

**Test.** `cmd/replayaudit/exit_codes_test.go`, and `TestThePrologReadsWindowsLineEndsAndDrainsNobodyWithoutItsFile`.

**Cost.** None.
