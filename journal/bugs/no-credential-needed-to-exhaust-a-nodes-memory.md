# A caller with no credential could exhaust a node's memory

**How it showed.** Sixty requests to `/healthz`, each with a checksum header and an unfinished body of 12 MiB, made a node with TLS grow by 1.1 GiB.

**Cause.** The checksum's handler reads a whole body before it routes, also for the paths that take no credential.

**Fix.** Those paths take no body, and refuse one before reading it. An HTTP/2 frame may have 16 KiB, and not 1 MiB.

**Test.** `TestANodeKeepsNoBodyOfACallerWithoutACredential` in cmd/replayaudit/exposure_test.go.

**By way of HTTP/2.** An independent review then grew a node by 1 GiB with 823 KiB: 60 connections kept 250 streams each open, by never taking an answer, and each stream had
64 KiB of compressed headers. So under TLS a node speaks HTTP/2 only to a caller that offers nothing else, and has a certificate. The peer port took 1 MiB of headers, and now takes 64 KiB.
`TestHTTP2TakesACertificate` and `TestAStrangersHeadersAreKeptShortOnThePeerPort` show both.

**Cost.** A gRPC client cannot use a token. A stranger can still have the node keep one request's headers for each connection, for 10 s.
