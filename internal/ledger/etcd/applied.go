package etcd

import (
	"context"
	"errors"
	"math"
	"reflect"
	"time"

	"go.etcd.io/etcd/server/v3/etcdserver"
	"go.etcd.io/raft/v3"
)

// memoryLog returns the newest part of a server's log, which raft keeps in memory. etcd has no accessor for it.
func memoryLog(server *etcdserver.EtcdServer) *raft.MemoryStorage {
	return *private[*raft.MemoryStorage](server, "r", "raftStorage")
}

// private returns the address of an unexported field of the struct that owner points to.
func private[T any](owner any, path ...string) *T {
	field := reflect.ValueOf(owner).Elem()
	for _, name := range path {
		field = field.FieldByName(name)
	}
	return reflect.NewAt(field.Type(), field.Addr().UnsafePointer()).Interface().(*T)
}

// AppliedWrites is a stretch of the log that a node has applied, whether or not the fences held.
type AppliedWrites struct {
	Fences []Record
	// UpTo is the index of the stretch's last entry.
	UpTo uint64
	// Gap says that its first entries are no longer in memory, or came in the leader's snapshot.
	Gap bool
}

// AppliedAfter returns the writes that this node has applied after the entry with that index, or after its start.
func (n *Node) AppliedAfter(ctx context.Context, index uint64) (AppliedWrites, error) {
	wanted := max(index+1, n.firstIndex)
	for ; ctx.Err() == nil; time.Sleep(time.Millisecond) {
		applied, term := n.Applied(), n.server.Term()
		kept, _ := n.log.FirstIndex()
		from := max(wanted, kept)
		writes := AppliedWrites{UpTo: applied, Gap: from > wanted}
		if from > applied {
			return writes, nil
		}
		// etcd may apply an entry before it is in this log, which until then can hold one of an earlier leader.
		if logged, err := n.log.Term(applied); err != nil || logged != term {
			continue
		}
		entries, err := n.log.Entries(from, applied+1, math.MaxUint64)
		if errors.Is(err, raft.ErrCompacted) {
			continue
		}
		for _, e := range entries {
			if write, ok := WriteIn(e); ok {
				writes.Fences = append(writes.Fences, write.Fence)
			}
		}
		return writes, err
	}
	return AppliedWrites{}, ctx.Err()
}
