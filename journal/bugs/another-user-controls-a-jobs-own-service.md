# Any user of the machine controlled a job's own service

**How it showed.** Another user found the port, downloaded the ledger, and sent two records that got a healthy chip named and stopped the job. The run's folder was private.

**Cause.** The service, and the proxy of `replayaudit dashboard`, listened on loopback and asked for nothing. No node without TLS looked at the `Host` header, so a web page could reach one by pointing its own name at loopback.

**Fix.** The service makes a key at each start, and keeps it in `service/address`, which only its owner can read. Both ends of every connection prove by TLS that they have it, so whoever takes over a freed port is not believed either. The dashboard is served under a secret path, which reaches the browser by a private file and not by a command's arguments. Without TLS, both ports of a node refuse writes from another origin, and on loopback any name but an IP address, `localhost` and those in their flags. `--listen ""`, which meant every interface, is refused.

**Test.** `TestAJobsOwnServiceAdmitsOnlyThoseWhoCanReadItsFolder`, `TestWithoutTLSAWebPageCannotReachANode` and `TestAnEmptyAddressIsNotEveryInterface` in cmd/replayaudit/exposure_test.go.

**Cost.** The address file has a second line, so commands and a running job must be of the same release. `curl` reaches a job's own service only through `replayaudit dashboard`. A proxy in front of a node without TLS must rewrite `Host`. [Beyond loopback](an-insecure-node-accepts-any-host-name.md) the rule differs a little.
