# After 64 attempts, findings no longer reached their descendants

**How it showed.** A job that repairs its steps begins an attempt for each. After 64 of them, `resume` gave a `clean` descendant of an untrusted halted step, of a step that a late report had tainted, or of an open case. `status` moved the first bad step with each attempt. Doubts erred the other way, and withdrew sound checkpoints of other branches.

**Found by** an independent review of the service.

**Cause.** A lineage lists 64 attempts. Each rule bridged that in a way of its own (heirs of a halt, a passed-on taint, a guessed parent for doubts), or not at all (open cases, alarms, proofs, a folder's notes).

**Fix.** `internal/judge/history.go` joins all lists in the ledger into one tree, and every rule walks it: grades, disputes, suspensions, halts and what an operator trusts, doubts, proofs, dissents, origins, notes, `first_bad`, and the distrust that a run's own service leaves for other runs. Workers spool a report every 32 attempts that no later one replaces, so the lists overlap even in an outage. If they do not, any reported state of that training counts as a possible ancestor. That only suspends or doubts, so the late reports undo it.

We tried to copy whole lists, but 3,000 attempts times 4,096 checkpoints is too much for each query. A tracer folds over the tree once for each pass. Counting every convicted step across a gap fails too, since a repair throws each of them away. Our first bridge left out earlier gaps, which an existing test caught.

**Test.** `internal/judge/history_test.go` compares cut lineages with whole ones, and tries each finding from both sides of a gap. `tests/exact/test_many_attempts.py` shows that the lists overlap.

**Cost.** One more entry for every 32 attempts without a checkpoint, and about 50 bytes of memory for each attempt, up to 131,072 attempts.

**Mended later.** [A conviction inside a gap](a-conviction-inside-a-gap-taints-nothing.md) tainted nothing after it.
