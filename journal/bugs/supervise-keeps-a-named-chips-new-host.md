# `supervise` kept a named chip's new host

**How it showed.** A named card came back in another host, for which `check` failed. `supervise` started a job there three times, and gave up with a spare unused.

**Found by** an independent review of the fixes.

**Cause.** It counted only the verdicts that have the host's own name.

**Fix.** It takes the service's answer for the host, as `check` does.

**Test.** `TestANamedChipsNewHostIsLeftOut`.

**Cost.** None.

**What is left.** The service knows of a move only once the new host reports the chip, which a refused start does not. The job is then refused there until an operator takes the host out.
