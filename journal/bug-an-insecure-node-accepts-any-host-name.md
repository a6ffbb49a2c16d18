# With `--insecure` beyond loopback, a web page can reach a node (open)

**How it showed.** Such a node answers to any `Host`. So a page that points its own name at the node can read and write as anyone on that network can.

**Cause.** The node cannot know which names lead to it, such as those of a load balancer or a Kubernetes service.

**What was tried.** The rule for loopback would cut off every agent and dashboard that uses such a name. A fix needs an option that lists them. TLS closes the hole.

**Test.** `TestBeyondLoopbackAWebPageCannotReachAnInsecureNode` in cmd/replayaudit/exposure_test.go, which passes while the bug shows.
