package etcd

import (
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"path/filepath"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"go.etcd.io/etcd/client/pkg/v3/fileutil"
	"go.etcd.io/etcd/pkg/v3/pbutil"
	"go.etcd.io/etcd/pkg/v3/traceutil"
	"go.etcd.io/etcd/server/v3/etcdserver"
	"go.etcd.io/etcd/server/v3/etcdserver/api/membership"
	"go.etcd.io/etcd/server/v3/etcdserver/api/snap"
	"go.etcd.io/etcd/server/v3/lease"
	"go.etcd.io/etcd/server/v3/storage/backend"
	"go.etcd.io/etcd/server/v3/storage/datadir"
	"go.etcd.io/etcd/server/v3/storage/mvcc"
	"go.etcd.io/etcd/server/v3/storage/schema"
	"go.etcd.io/etcd/server/v3/storage/wal"
	"go.etcd.io/etcd/server/v3/storage/wal/walpb"
	"go.etcd.io/raft/v3/raftpb"
	"go.uber.org/zap"
)

// ErrDamaged means that stored bytes are not as they were written. The functions in this file may also panic
// or fault on a damaged file, so callers must recover.
var ErrDamaged = errors.New("ledger: damaged")

// etcd preallocates two log segments at every start. Its default of 64 MB each makes that slow.
func init() { wal.SegmentSizeBytes = 16 << 20 }

// Lock is held until it is closed.
type Lock = fileutil.LockedFile

// ErrLocked is what TryLock returns while another holds the lock.
var ErrLocked = fileutil.ErrLocked

// TryLock locks a file, which it makes if need be.
func TryLock(path string) (*Lock, error) {
	return fileutil.TryLockFile(path, os.O_WRONLY|os.O_CREATE, 0o600)
}

// Position is that of an entry in raft's log.
type Position struct{ Term, Index uint64 }

// DatabasePath is where a node's directory has its database.
func DatabasePath(dir string) string { return datadir.ToBackendFileName(dir) }

// ReceivedDatabasePath is where the leader's snapshot at index is stored until it replaces the database.
func ReceivedDatabasePath(dir string, index uint64) string {
	return filepath.Join(datadir.ToSnapDir(dir), fmt.Sprintf("%016x.snap.db", index))
}

// openUnsynced opens a database that nothing depends on yet. Each commit would otherwise wait for the disk twice.
func openUnsynced(logger *zap.Logger, path string) backend.Backend {
	return backend.NewDefaultBackend(logger, path, func(c *backend.BackendConfig) { c.UnsafeNoFsync = true })
}

// ReadDatabase visits the records of all revisions in order, and returns the last log entry that was applied.
func ReadDatabase(path string, visit func(Record) error) (applied Position, err error) {
	err = withDatabase(path, func(db database) error {
		meta := map[string][]byte{}
		if err := db.rows(schema.Meta.Name(), func(key, value []byte) error { meta[string(key)] = value; return nil }); err != nil {
			return err
		}
		applied.Index = binary.BigEndian.Uint64(meta[string(schema.MetaConsistentIndexKeyName)])
		applied.Term = binary.BigEndian.Uint64(meta[string(schema.MetaTermKeyName)])
		return db.rows(schema.Key.Name(), func(row, value []byte) error { return visitRow(row, value, visit) })
	})
	return applied, err
}

func visitRow(row, value []byte, visit func(Record) error) error {
	var kv mvccpb.KeyValue
	if err := kv.Unmarshal(value); err != nil || kv.ModRevision != mvcc.BytesToRev(row).Main || kv.Version < 1 || kv.Lease != 0 {
		return fmt.Errorf("%w: an unreadable record in row %x", ErrDamaged, row)
	}
	return visit(Record{kv.Key, kv.Value, kv.ModRevision})
}

// LogEntry is an entry of raft's log, with a Term and an Index.
type LogEntry = raftpb.Entry

// WriteIn decodes the Write that a log entry holds. ok is false for any other kind of entry.
func WriteIn(e LogEntry) (w Write, ok bool) {
	var request pb.InternalRaftRequest
	if e.Type != raftpb.EntryNormal || request.Unmarshal(e.Data) != nil || request.Txn == nil {
		return w, false
	}
	w.Fence = Record{Key: request.Txn.Compare[0].Key, Value: request.Txn.Compare[0].GetValue()}
	for _, op := range request.Txn.Success {
		w.Puts = append(w.Puts, Record{Key: op.GetRequestPut().Key, Value: op.GetRequestPut().Value})
	}
	return w, true
}

// ReadLog returns the log's last snapshot and the entries after it. A torn last write is left out.
func ReadLog(logger *zap.Logger, dir string) (Position, []LogEntry, error) {
	snapshots, err := wal.ValidSnapshotEntries(logger, datadir.ToWALDir(dir))
	if err != nil {
		return Position{}, nil, err
	}
	if len(snapshots) == 0 || snapshots[len(snapshots)-1].Index == 0 {
		return Position{}, nil, errors.New("it has no beginning")
	}
	last := snapshots[len(snapshots)-1]
	log, err := wal.OpenForRead(logger, datadir.ToWALDir(dir), last)
	if err != nil {
		return Position{}, nil, err
	}
	defer log.Close()
	_, _, entries, err := log.ReadAll()
	return Position{Term: last.Term, Index: last.Index}, entries, err
}

// Seed writes a new database at path, with the given raft members. fill supplies the records: it calls commit
// once for each revision, and returns the position of the log that those records reflect. The caller must sync the file.
func Seed(logger *zap.Logger, path string, members []Member, fill func(commit func([]Record)) (Position, error)) error {
	db := openUnsynced(logger, path)
	defer db.Close()
	store := mvcc.NewStore(logger, db, &lease.FakeLessor{}, mvcc.StoreConfig{})
	defer store.Close()
	end, err := fill(func(records []Record) {
		txn := store.Write(traceutil.TODO())
		defer txn.End()
		for _, r := range records {
			txn.Put(r.Key, r.Value, lease.NoLease)
		}
	})
	if err != nil {
		return err
	}
	saved := schema.NewMembershipBackend(logger, db)
	saved.MustCreateBackendBuckets()
	for _, m := range members {
		saved.MustHackySaveMemberToBackend(m.raft()) // "hacky" only in not being inside raft's apply loop
	}
	tx := db.BatchTx()
	tx.LockOutsideApply()
	defer tx.Unlock()
	schema.UnsafeUpdateConsistentIndexForce(tx, end.Index, end.Term)
	return nil
}

// WriteLog gives the database in dir a raft log that begins with a snapshot at its last applied entry.
// The node will have the given ID, and a term of at least minTerm. It returns the database's members.
// The caller must sync all that is in dir.
func WriteLog(logger *zap.Logger, dir string, id, clusterID, minTerm uint64) (members []uint64, err error) {
	db := openUnsynced(logger, DatabasePath(dir))
	defer db.Close()
	index, term := schema.ReadConsistentIndex(db.ReadTx())
	cluster := membership.NewCluster(logger)
	cluster.SetBackend(schema.NewMembershipBackend(logger, db))
	cluster.UnsafeLoad()
	var voters raftpb.ConfState
	for _, id := range cluster.MemberIDs() {
		voters.Voters = append(voters.Voters, uint64(id))
	}
	tx := db.BatchTx()
	tx.LockOutsideApply()
	schema.MustUnsafeSaveConfStateToBackend(logger, tx, &voters)
	tx.Unlock()

	snapshotSaved := make(chan error, 1) // That and the log's creation always wait for the disk, so they do it side by side.
	snapshot := raftpb.Snapshot{
		Data:     etcdserver.GetMembershipInfoInV2Format(logger, cluster),
		Metadata: raftpb.SnapshotMetadata{Index: index, Term: term, ConfState: voters},
	}
	go func() { snapshotSaved <- snap.New(logger, datadir.ToSnapDir(dir)).SaveSnap(snapshot) }()
	log, err := wal.Create(logger, datadir.ToWALDir(dir), pbutil.MustMarshal(&pb.Metadata{NodeID: id, ClusterID: clusterID}))
	if err != nil {
		return nil, errors.Join(err, <-snapshotSaved)
	}
	log.SetUnsafeNoFsync()
	return voters.Voters, errors.Join(
		<-snapshotSaved,
		log.SaveSnapshot(walpb.Snapshot{Index: index, Term: term, ConfState: &voters}),
		log.Save(raftpb.HardState{Term: max(term, minTerm), Commit: index}, nil),
		log.Close())
}
