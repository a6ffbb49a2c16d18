// Package ledger stores opaque entries in named, append-only, hash-chained streams, replicated by an
// embedded etcd. docs/operations.md says how to operate it, and docs/protocol.md why it is safe.
//
// It differs from plain etcd in one way: a node never trusts its own disk after a restart, because the disk
// may have been wiped or rolled back. Each time it joins under a new raft ID, and copies the ledger from a
// running member. If no quorum is left to admit it, all nodes compare their disks, and the one with the
// longest log bootstraps a new generation of the cluster. That is called a cold start.
//
// # Files
//
//   - ledger.go and config.go open a node. streams.go is the API, store.go its operations on etcd, and
//     chain.go the encoding of entries.
//   - admission.go is a node's main loop. It joins a running quorum through roster.go, or starts cold
//     through coldstart.go. peers.go is how nodes learn each other's state, over transport.go.
//     permit.go keeps empty disks from beginning a ledger unasked, and high_water.go notices disks that were rolled back.
//   - member.go runs etcd, maintain.go admits other nodes, and failover.go replaces a dead leader early.
//   - disk.go and seed.go write etcd's files, and scan.go reads them back without trusting them.
//     holdings.go keeps what an old copy holds and its replacement lacks. writer.go notices files that were replaced.
//   - admin.go serves operators' requests and remote.go sends them. backup.go is the format of a backup, and
//     transfer.go sends backups and copies of the database. override.go takes an operator's override,
//     and amend.go keeps that from shutting out the nodes' newer keys.
//
// All use of etcd itself goes through the subpackage etcd.
package ledger
