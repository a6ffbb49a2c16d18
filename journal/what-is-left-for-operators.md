# What is left for operators, and why

These known limits were weighed again, by reading. No new fix was tried.

- **Empty or rolled-back disks.** Nodes whose disks are all empty have the bytes and command lines of a first start. So has one empty node that lists only itself. A rolled-back majority has those of a power cut. Each of those must start, so no rule in the nodes can refuse the others. That was wrong: see [the permit](empty-disks-need-a-permit.md) and [the high-water mark](a-high-water-mark-outside-the-disk.md).
- **Clients do not learn of revocations,** and **nor does a node that lost its disk,** until it has read the ledger. Whoever has a revoked node's key, and answers first, can withhold the list. It would have to be signed, expire, and reach each host by another way, which is a feature. A new authority does the same today.
  A client has only its credential and the authority's certificate, and a revocation changes neither, nor the node's handshake. So no rule in the client can tell.
  An empty node could refuse each peer that no majority vouches for. But peers vouch over that same port, and at a first start none has a list. That changes every cold start, and was not tried.

One was only a wrong sentence. The guide said that the audit turns `fill_uninitialized_memory` back on under TorchTitan. It does not: the tracer and the inquest read the switch, and allow for its being off. The guide now says so.
