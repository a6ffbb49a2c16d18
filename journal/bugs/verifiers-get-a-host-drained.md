# Two verifiers' word got a host drained

**How it showed.** Two verifiers with the same changed script differed from a healthy host. `check` failed for it, so a prolog drained it, an alert paged, and other runs' supervisors left it out.

**Found by** an independent review of the known bugs.

**Cause.** Only the hooks told such a suspicion from a lone suspect's.

**Fix.** It is no longer `lone`, which is what `check`, the prolog, the metric and other runs' supervisors go by. Its own run still withdraws the checkpoints and doubts the host's steps. Its own supervisor makes it the last spare, which a proof undoes.

**Test.** `TestNothingDrainsAHostThatOnlyVerifiersDifferFrom`.

**Cost.** A host that did err there may join other runs, until an operator or a replay takes it out.
