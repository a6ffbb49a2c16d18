# A named chip's new host passed `check`

**How it showed.** A named card came back unrepaired in another host, which trained on it and said so. `check` of that host passed, though it failed for a card that was only a suspect.

**Found by** an independent review of the core.

**Cause.** Moves were recorded only for suspicions.

**Fix.** Verdicts go the same way, and the host's record lists one until its repair. A report that was written before the error does not count, since that host may have given the card up.

**Test.** `TestAHostFailsItsCheckWhileItHasANamedChip`.

**Cost.** One entry for each move. Hooks do not hear of it, but jobs refuse the chip by its serial. With TLS only a move within the run counts.
