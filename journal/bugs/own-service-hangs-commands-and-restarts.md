# A job's own service hung commands and restarts

**How it showed.** `status FOLDER --timeout 2s` never returned and printed nothing: from another machine, with under 128 MiB free, or with a damaged ledger. A restart hung too.

**Cause.** A command waited for an address without a deadline, and hid the ledger's reason.

**Fix.** A service that is starting says how that goes, also in `service/starting` for other processes. A command gives up, with exit code 3 and that reason, once the start has made no progress
for `--timeout`, or 3 s if that is more. A start that makes progress gets up to 10 minutes, since checking a large ledger takes time, and is mentioned after 15 s.
A lone node with a damaged ledger now gives commands that work without a peer port.

**Tests.** `TestAnOwnServiceOnAnotherMachineIsNotWaitedFor` and `TestAnOwnServiceWithADamagedLedgerSaysHowToGoOn` in `cmd/replayaudit`.

**Cost.** A restart on a full disk now fails after 30 s, where it went on once there was room.
