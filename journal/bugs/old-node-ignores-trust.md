# An older node ignored `lift-halt --trust`

**How it showed.** During an upgrade, a node of 0.3.0 recommended a checkpoint that the operator had just ruled out.

**Found by** an independent review of the operator's tools.

**Cause.** The choice was a new field of an old entry, which that release reads without it.

**Fix.** `--trust` is refused while a node that answers follows older rules. The lift also comes with an entry of a new kind, so an older node that was down, or is rolled back, stops and asks for an upgrade. To wait for all nodes would have made a lift impossible with one down. If an older node takes the request itself, the command says that it was ignored.

**Test.** `TestTrustIsRecordedBehindAnEntryThatOlderNodesStopAt`. The refusal was checked against a build of 0.3.0.

**Cost.** A ledger with such a lift cannot be served by an earlier release.
