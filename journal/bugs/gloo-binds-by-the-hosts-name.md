# A job on NCCL could not start if its hosts' names led to loopback

**How it showed.** The audit's gloo group failed with `Connection refused, remote=[127.0.0.1]`. We showed it with two network namespaces.

**Found by** an independent review of what the code assumes of other systems.

**Cause.** Gloo listens at the address of the host's name, unless `GLOO_SOCKET_IFNAME` names a card.

**Fix.** While it makes its group, the audit names the card that has the route to rank 0, as its side channel already did. Rank 0's machine learns another's address through the job's store. A user's own setting stands, and a job that has gloo already is left alone.

**Test.** `tests/torch/test_network_card.py`. Its job only says that it has NCCL.

**Cost.** One write to the store for each rank. An IPv6 address, or a card's second one, still goes by the name.
