# A PyTorch job on IPv6 could not start

**How it showed.** With an IPv6 `MASTER_ADDR`, which torchrun and gloo take, the audit failed as it looked for its own address.

**Found by** an independent review of what the code assumes of other systems.

**Cause.** That search and the side channel made only IPv4 sockets.

**Fix.** They use IPv6 for a host that has no IPv4 address.

**Test.** `tests/torch/test_other_clusters.py::test_ranks_reach_each_other_over_ipv6`

**Cost.** None. The stand-in's own rendezvous still takes IPv4.
