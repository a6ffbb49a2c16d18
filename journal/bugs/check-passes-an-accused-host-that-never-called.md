# `check` passed an accused host that had never called

**How it showed.** With TLS, a run named a host whose agent had never reached the service. `check` exited with 0.

**Found by** an independent review of the service.

**Cause.** A stranger can have any host accused, so such a verdict counts only once the host is a member of that run.

**Fix.** If the host has never called in any run, `check` says that it cannot tell, and exits with 5. The prolog logs that and drains nothing. The host's agent, or `repair`, settles it.

**Test.** `TestANamedHostThatNeverMetItsAccusersDoesNotPassACheckUnderTLS`.

**Cost.** A stranger can cause that for a spare that has never trained. We tried it for every accused host, and a test failed, as strangers changed the check of a host that trains. [That test later gave way](../blame-and-doubt.md), and no accused host passes.
