# A job's own service that could not become ready hung its commands

A second review found [the same hang](own-service-hangs-commands-and-restarts.md), which has the cause, the fix, the tests and the cost.
It also noted that the ledger's hint, `ledger override`, needs a peer port that this service lacks. The hint is now to back up what is intact and restore it.
