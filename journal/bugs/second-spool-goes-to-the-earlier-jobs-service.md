# A second spool went to the earlier job's service

**How it showed.** Two jobs in one folder overflowed, and the second named another service. The first one's settled its records, and its own never named the chip.

**Found by** an independent review of full spools and TLS.

**Cause.** The first job's `--shared` agent kept the lock, and sent everything to its own service. It may follow no note there, since any host can write one.

**Fix.** A record's name there has a label of its job's service. The library starts one agent for each label, with its own lock, and each leaves the others' records alone. So does the agent of the host's own spool, if the job could not leave it a note. An agent that a person starts ships all, as addresses may be spelt in many ways. A label lists each node, and one in common is enough. It was first a digest of the whole list, and a review showed that one more address then stranded records.

**Test.** `TestEachServicesAgentShipsOnlyItsOwnPartOfASecondSpool` in `internal/agent`

**Cost.** Names in a second spool gain `.to-LABEL`, which older agents ignore. Records without one go to any agent, as before.
