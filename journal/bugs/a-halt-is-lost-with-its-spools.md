# A halt was lost with its spools

**How it showed.** Witnesses convicted work that the exact self-check had passed, while the agents were away. The hosts never came back. `resume` gave a corrupt checkpoint as `clean`, and a restart took it.

**Found by** an independent review of the core.

**Cause.** Only an agent noted a halt in the run's folder, and only once the ledger had it.

**Fix.** The job leaves that note itself, at the conviction. `resume` and a restart then refuse until the ledger has a halt.

**Left open then.** [A halt after an earlier halt or dispute](a-second-halt-is-lost-with-its-spools.md), and [a miss on two hosts](a-miss-on-two-hosts-halts-nothing.md). Both are mended since.

**Test.** `test_a_real_agent_notes_a_halt_that_only_its_own_service_can_answer_for`.

**Cost.** A restart is refused while that evidence is on its way. If the judge sets the witnesses aside and records no halt, an operator must delete the note, as the refusal says.
