# A revoked node went on leading

**How it showed.** After `revoke node-n1 --keep NEW`, the process with the old key stayed the leader, and made the majority for a new verdict.

**Found by** an independent review of disputes and TLS.

**Cause.** Only incoming connections were closed. etcd dials with transports of its own, and raft flows both ways over the connections that the other nodes dial.

**Fix.** Every connection that a node dials, raft's included, checks the other end's credential at the handshake and with each read and write (`internal/credential/dial.go`). etcd has no setting for that, so `internal/ledger/etcd/dial.go` reaches its private transports. Removing the node's raft ID would not do: nodes may share a credential, and its name need not be theirs.

**Test.** `TestARevokedNodeNeitherLeadsNorMakesAMajority` in `cmd/replayaudit`.

**Cost.** Three more private names of etcd, which any start of a node uses. A node whose key is replaced is down until it is restarted.
