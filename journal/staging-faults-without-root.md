# Staging faults without root

**The problem.** A drill has to cut links, fill and slow disks, skew clocks and pull plugs, as an
ordinary user, and without the product knowing. The usual tools (nftables, netem, device-mapper,
setting the clock) all need root. None of the options below was measured against another; each was
chosen by what it can and cannot show. `docs/drills.md` says how each event is staged.

**Links between nodes.** etcd advertises one address for a member to all peers, so there cannot be a
proxy for each pair. There is one for each node, which reads the sender from the request's headers. It
passes bytes, not requests: raft's messages travel in the *response* bodies of long GETs, so the node
that sends is the HTTP server, and a proxy that filtered requests would cut the wrong direction. A cut
holds bytes until the heal and does not reset the connection. A reset tells the peer at once that
something is wrong, which is the easy case.

**Links from agents** are proxied by request, so that single records can be dropped, repeated and sent
again. `drop_evidence` could have answered "settled" for what it dropped. It does not, because no network
can forge that. Evidence that is really gone is `disk_loss` on a host.

**Clocks.** Three ways:

| way | why not, or why |
|---|---|
| `libfaketime` | Go does not read the clock through the C library |
| A clock offset in the product | Tests only the code that remembers to use it, and not etcd or Python |
| Patch `clock_gettime` in the child's vDSO | Chosen. 45 bytes, written through `/proc/PID/mem`; works on running Go and Python alike. Linux on x86-64 only; elsewhere the event is recorded as skipped |

**Power loss.** The first draft tore every spool file written in the last 30 s. That was wrong: the library
syncs claims, so the drill would have destroyed data that no power cut can. It now asks `cachestat`
which files are dirty. That cannot work for a node: a dirty page of the log also holds bytes that were
synced, and nothing tells which. So **on one machine a node's power loss does not drop unsynced
writes**, and a missing `fsync` in the ledger would pass every drill. Only real machines can show that.

**"When the verdict is proposed."** No public signal marks the time between proposal and
acknowledgement, and a hook in the product was ruled out. The peer proxies search for the verdict's
encoded host and chip, and hold those bytes while the event is staged. If the encoding changes the
drill falls back to the acknowledgement, says so in the history, and a test fails.

**Ports.** A node must come back on the same port, and many drills run at once. Asking the kernel for a
free port and closing it leaves a gap in which any outgoing connection may take it. Ports are drawn
from below the kernel's range, and claimed by holding the UDP port of the same number.
