# With TLS, a named host whose agent was down passed `check`

**How it showed.** The other hosts had it named, but its own run restarted on it, and no repair could be recorded.

**Found by** an independent review of the service.

**Cause.** A verdict counts outside its run only if the accused has called as a member, so that strangers cannot drain a host.

**Fix.** It also counts if both hosts that closed the case share another run with the accused. They could accuse it there anyway.

**Test.** `TestAHostThatNeverCallsIsNamedOnlyByHostsThatShareARunWithIt`.

**Cost.** With TLS, a look at each run whenever a node reads new entries.

**A second try.** `check` now lists such a verdict, `repair` answers it, and a question about that run finds the host named (`TestAHostThatNeverCalledIsNamedInThatRunAndCanBeRepaired`). To fail `check` as well would fail it in `TestOutsidersCanDoNothingToARun`, where two strangers send the very same records. Only a signature of the accused would tell them apart, and its workers need have no key.

**Later.** A host that has never called in any run with those two cannot be told from a stranger's victim. So `check` [now says that it cannot tell](../blame-and-doubt.md).
