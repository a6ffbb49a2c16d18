package etcd

import (
	bolt "go.etcd.io/bbolt"
	"golang.org/x/sys/unix"
)

// ReleasePages takes the database's pages out of this process. etcd maps the whole file, and each page
// that was ever touched would stay resident, so a node would grow with the ledger. The kernel keeps
// them cached for as long as it has room. The mapping is shared and read-only, so no data changes.
// Use it within Attach.
func (n *Node) ReleasePages() {
	snapshot := n.Snapshot() // While it is open, the mapping cannot move.
	defer snapshot.Close()
	if tx, ok := snapshot.(interface{ DB() *bolt.DB }); ok {
		unix.Syscall(unix.SYS_MADVISE, tx.DB().Info().Data, uintptr(snapshot.Size()), unix.MADV_DONTNEED)
	}
}
