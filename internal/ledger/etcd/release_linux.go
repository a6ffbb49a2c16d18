package etcd

import (
	bolt "go.etcd.io/bbolt"
	"golang.org/x/sys/unix"
)

// ReleasePages drops the database's pages from this process's resident memory. etcd maps the whole file, and
// every page that was ever touched would stay resident, so a node would grow with the ledger. The kernel
// still caches the pages, and the mapping is read-only, so no data changes. Use it within Attach.
func (n *Node) ReleasePages() {
	snapshot := n.Snapshot() // While it is open, the mapping cannot move.
	defer snapshot.Close()
	if tx, ok := snapshot.(interface{ DB() *bolt.DB }); ok {
		unix.Syscall(unix.SYS_MADVISE, tx.DB().Info().Data, uintptr(snapshot.Size()), unix.MADV_DONTNEED)
	}
}
