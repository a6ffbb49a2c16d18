package ledger

import (
	"fmt"
	"maps"
	"slices"

	"go.etcd.io/etcd/pkg/v3/traceutil"
	"go.etcd.io/etcd/server/v3/lease"
	"go.etcd.io/etcd/server/v3/storage/backend"
	"go.etcd.io/etcd/server/v3/storage/mvcc"
	"go.etcd.io/etcd/server/v3/storage/schema"
)

// seed writes a new database: the entries that fill adds, then r, with r's seats as raft's members.
// fill returns where the log behind those entries ends.
func (d *disk) seed(path string, r roster, fill func(add visitor) (position, error)) error {
	db := backend.NewDefaultBackend(d.log, path)
	defer db.Close()
	store := mvcc.NewStore(d.log, db, &lease.FakeLessor{}, mvcc.StoreConfig{})
	defer store.Close()

	// One revision takes a batch of entries and their streams' heads.
	var batch [][2][]byte
	var batchBytes int
	heads, grown := map[string]Head{}, map[string]bool{}
	flush := func() {
		txn := store.Write(traceutil.TODO())
		for _, kv := range batch {
			txn.Put(kv[0], kv[1], lease.NoLease)
		}
		for _, stream := range slices.Sorted(maps.Keys(grown)) {
			txn.Put([]byte(headPrefix+stream), heads[stream].encode(), lease.NoLease)
		}
		txn.End()
		batch, batchBytes, grown = nil, 0, map[string]bool{}
	}
	add := func(stream string, e Entry) error {
		if heads[stream].Next(stream, e.Data) != e.Head {
			return fmt.Errorf("%w: entry %d of %q is out of order", ErrDamaged, e.Seq, stream)
		}
		if len(batch) == MaxAppendEntries || batchBytes > MaxAppendBytes {
			flush()
		}
		batch = append(batch, [2][]byte{entryKey(stream, e.Seq), encodeEntry(heads[stream], e)})
		heads[stream], grown[stream], batchBytes = e.Head, true, batchBytes+len(e.Data)
		return nil
	}
	end, err := fill(add)
	if err != nil {
		return err
	}
	if err := add(rosterStream, Entry{heads[rosterStream].Next(rosterStream, r.encode()), r.encode()}); err != nil {
		return err
	}
	flush()

	members := schema.NewMembershipBackend(d.log, db)
	members.MustCreateBackendBuckets()
	for _, s := range r.Seats {
		members.MustHackySaveMemberToBackend(d.net.raftMember(s)) // "hacky" only in not being inside raft's apply loop
	}
	tx := db.BatchTx()
	tx.LockOutsideApply()
	defer tx.Unlock()
	schema.UnsafeUpdateConsistentIndexForce(tx, end.Index, end.Term)
	return nil
}
