# Findings against a chip stayed with one run, or with one process

**How it showed.** One run's sample caught a chip in a wrong sum, and a look back in another run then cleared it, though no replay repeats a sum. And with two ranks on one CPU, only the named rank was replayed, so the other's unseen error was delivered.

**Found by** independent reviews of the ledger and of recovery.

**Cause.** Each run's judge knew only its own samples. A CPU's serial has the process's local rank in it.

**Fix.** The service keeps the chips that any sample has caught outside a gradient, and every judge asks it. A verdict or a lone suspicion against a process on a CPU puts all of that host's processes in doubt, in every run. Each is cleared by its own replays.

**Test.** `TestNoLookBackClearsAChipWhoseSumsAnotherRunHasCaught`, `TestAFaultyCPUPutsTheOtherProcessesOfItsHostInDoubt`.

**Cost.** A CPU job looks back at each rank of the named host. A chip that was caught in a sum is never cleared by replays again, even after a repair.

**Still open.** An error that a look back confirms puts no other run's steps in doubt.
