# With `--insecure` beyond loopback, a web page could reach a node

**How it showed.** Such a node answered to any `Host`. So a page that pointed its own name at the node could read and write as anyone on that network can.

**Cause.** The node cannot know which names lead to it, such as those of a load balancer, and the rule for loopback would have cut off every agent that uses one.

**Fix.** It answers to an IP address, `localhost`, its machine's name, and the names in `--listen` and `--cluster`. Agents, commands and nodes may use any other, because they send
an `Accept-Encoding` of their own, and no browser lets a page set that header. The Helm chart and the systemd units use TLS, where nothing changes.

**Tests.** `TestBeyondLoopbackAWebPageCannotReachAnInsecureNode` and `TestBeyondLoopbackAnInsecureNodeAnswersItsOwnClientsAndNames` in cmd/replayaudit/exposure_test.go.

**Cost.** Prometheus, curl or a browser that calls an insecure node by an alias gets 421, and must use one of those names.
