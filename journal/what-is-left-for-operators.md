# What is left for operators, and why

These known limits were weighed again, by reading. No new fix was tried.

- **Empty or rolled-back disks.** Nodes whose disks are all empty have the bytes and command lines of a first start. So has one empty node that lists only itself. A rolled-back majority has those of a power cut. Each of those must start, so no rule in the nodes can refuse the others.
- **Clients do not learn of revocations,** and **nor does a node that lost its disk,** until it has read the ledger. Whoever has a revoked node's key, and answers first, can withhold the list. It would have to be signed, expire, and reach each host by another way, which is a feature. A new authority does the same today.
- **A node with an old `revoked.json` stays out.** It lets in a key that was issued after that file was written. An earlier one that has been kept since looks just like one that was revoked.
- **A variable far from any known name is ignored.** Scripts, hooks and Kubernetes set their own with our prefix, so to refuse them would stop healthy jobs. [Near misses are refused](typed-input.md).
- **The Helm chart cannot run the shipped hooks.** That takes a shell in the image, and the right to change every node. The guide says to use `--webhook`.

One was only a wrong sentence. The guide said that the audit turns `fill_uninitialized_memory` back on under TorchTitan. It does not: the tracer and the inquest read the switch, and allow for its being off. The guide now says so.
