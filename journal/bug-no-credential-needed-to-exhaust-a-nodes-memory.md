# A caller with no credential could exhaust a node's memory

**How it showed.** Sixty requests to `/healthz`, each with a checksum header and an unfinished body of 12 MiB, made a node with TLS grow by 1.1 GiB.

**Cause.** The checksum's handler reads a whole body before it routes, also for the paths that take no credential.

**Fix.** Those paths take no body, and refuse one before reading it. An HTTP/2 frame may have 16 KiB, and not 1 MiB.

**Test.** `TestANodeKeepsNoBodyOfACallerWithoutACredential` in cmd/replayaudit/exposure_test.go.

**Cost.** None.
