package ledger

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"runtime/debug"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"go.etcd.io/etcd/server/v3/storage/datadir"
	"go.etcd.io/etcd/server/v3/storage/mvcc"
	"go.etcd.io/etcd/server/v3/storage/schema"
	"go.etcd.io/etcd/server/v3/storage/wal"
	"go.etcd.io/raft/v3/raftpb"
)

// A visitor is given entries in the order in which they were appended.
type visitor func(stream string, e Entry) error

// chains follows etcd's records in order, and accepts them only if every chain holds.
type chains struct {
	visit    visitor
	heads    map[string]Head // as the entries add up
	stored   map[string]Head // as the head records claim
	revision int64           // of the last entry
	roster   []byte
}

func newChains(visit visitor) *chains {
	return &chains{visit: visit, heads: map[string]Head{}, stored: map[string]Head{}, revision: 1}
}

func (c *chains) put(key, value []byte) (err error) {
	if stream, ok := bytes.CutPrefix(key, []byte(headPrefix)); ok {
		c.stored[string(stream)], err = decodeHead(value)
		return err
	}
	stream, before, e, err := decodeEntry(key, value)
	if err != nil {
		return err
	}
	if before != c.heads[stream] {
		return fmt.Errorf("%w: entry %d of %q does not follow entry %d", ErrDamaged, e.Seq, stream, c.heads[stream].Seq)
	}
	c.heads[stream] = e.Head
	if stream == rosterStream {
		c.roster = e.Data
	}
	return c.visit(stream, e)
}

// record takes one row of etcd's key bucket. Every revision appends an entry, and entries are never
// compacted, so a gap in the revisions shows a loss even if it took a whole stream.
func (c *chains) record(row, value []byte) error {
	var kv mvccpb.KeyValue
	if err := kv.Unmarshal(value); err != nil || kv.ModRevision != mvcc.BytesToRev(row).Main || kv.Version < 1 || kv.Lease != 0 {
		return fmt.Errorf("%w: an unreadable record after revision %d", ErrDamaged, c.revision)
	}
	if kv.ModRevision != c.revision && kv.ModRevision != c.revision+1 {
		return fmt.Errorf("%w: revision %d follows %d", ErrDamaged, kv.ModRevision, c.revision)
	}
	c.revision = kv.ModRevision
	return c.put(kv.Key, kv.Value)
}

func (c *chains) checkHeads() error {
	if !maps.Equal(c.heads, c.stored) {
		return fmt.Errorf("%w: a stream does not end at its head", ErrDamaged)
	}
	return nil
}

// readDatabase follows a database file, and returns the last log entry that was applied to it.
func (c *chains) readDatabase(path string) (applied position, err error) {
	err = survive(func() error {
		return withDatabase(path, func(db database) error {
			meta := map[string][]byte{}
			if err := db.rows(schema.Meta.Name(), func(key, value []byte) error { meta[string(key)] = value; return nil }); err != nil {
				return err
			}
			applied.Index = binary.BigEndian.Uint64(meta[string(schema.MetaConsistentIndexKeyName)])
			applied.Term = binary.BigEndian.Uint64(meta[string(schema.MetaTermKeyName)])
			return db.rows(schema.Key.Name(), c.record)
		})
	})
	if err == nil {
		err = c.checkHeads()
	}
	return applied, err
}

// replay does to the chains what etcd would do with a log entry. An entry that the database claims
// to have applied must have no effect left: its fence was a head that had already existed.
func (c *chains) replay(e raftpb.Entry, applied bool) error {
	var request pb.InternalRaftRequest
	if e.Type != raftpb.EntryNormal || request.Unmarshal(e.Data) != nil || request.Txn == nil {
		return nil
	}
	fence := request.Txn.Compare[0]
	if !bytes.Equal(fence.GetValue(), c.heads[string(fence.Key[len(headPrefix):])].fence()) {
		return nil
	}
	if applied {
		return fmt.Errorf("%w: the database lacks log entry %d", ErrDamaged, e.Index)
	}
	for _, op := range request.Txn.Success {
		if err := c.put(op.GetRequestPut().Key, op.GetRequestPut().Value); err != nil {
			return err
		}
	}
	return nil
}

// scan visits all that a stopped node holds: its database, and then the rest of its log.
func (d *disk) scan(visit visitor) (h holding, err error) {
	dir := d.path(currentDir)
	c := newChains(visit)
	var log []raftpb.Entry
	logErr := survive(func() (err error) { h.End, log, err = d.readLog(dir); return err })

	// A snapshot from the leader is in the log a moment before its database takes the old one's place.
	db := filepath.Join(datadir.ToSnapDir(dir), fmt.Sprintf("%016x.snap.db", h.End.Index))
	if _, err := os.Stat(db); err != nil {
		db = datadir.ToBackendFileName(dir)
	}
	applied, err := c.readDatabase(db)
	switch {
	case err != nil:
		return h, err
	case logErr != nil:
		return h, fmt.Errorf("%w: the log: %w", ErrDamaged, logErr)
	case applied.Index < h.End.Index:
		return h, fmt.Errorf("%w: the database is older than the start of the log", ErrDamaged)
	}
	for _, e := range log {
		if e.Term < h.End.Term || e.Index == applied.Index && e.Term != applied.Term {
			break // the rest was overruled by a later leader
		}
		if err := c.replay(e, e.Index <= applied.Index); err != nil {
			return h, err
		}
		h.End = position{Term: e.Term, Index: e.Index}
	}
	h.Roster, err = decodeRoster(c.roster)
	return h, err
}

// readLog returns the log's last snapshot and the entries after it. A torn last write is left out.
func (d *disk) readLog(dir string) (position, []raftpb.Entry, error) {
	snapshots, err := wal.ValidSnapshotEntries(d.log, datadir.ToWALDir(dir))
	if err != nil {
		return position{}, nil, err
	}
	if len(snapshots) == 0 || snapshots[len(snapshots)-1].Index == 0 {
		return position{}, nil, errors.New("it has no beginning")
	}
	last := snapshots[len(snapshots)-1]
	log, err := wal.OpenForRead(d.log, datadir.ToWALDir(dir), last)
	if err != nil {
		return position{}, nil, err
	}
	defer log.Close()
	_, _, entries, err := log.ReadAll()
	return position{Term: last.Term, Index: last.Index}, entries, err
}

func (d *disk) empty() bool {
	_, err := os.Stat(d.path(currentDir))
	return errors.Is(err, fs.ErrNotExist)
}

func (d *disk) inspect() holding {
	if err := d.settle(); err != nil {
		return holding{Damage: err.Error()}
	}
	if d.empty() {
		return holding{}
	}
	h, err := d.scan(func(string, Entry) error { return nil })
	if err != nil {
		return holding{Damage: err.Error()}
	}
	return h
}

// walk visits a running member's entries as of one moment. Damage ends the member.
func (m *member) walk(visit visitor) error {
	const window = 1000 // revisions
	row := func(revision int64) []byte { return mvcc.RevToBytes(mvcc.Revision{Main: revision}, mvcc.NewRevBytes()) }
	return m.attached(func() error {
		tx := m.etcd.Backend().ConcurrentReadTx()
		defer tx.RUnlock()
		c := newChains(visit)
		var done []byte
		for from, last := int64(0), m.etcd.KV().Rev()+1; from <= last; from += window {
			rows, values := tx.UnsafeRange(schema.Key, row(from), row(from+window), 0)
			for i := range rows {
				if bytes.Compare(rows[i], done) <= 0 {
					continue // just after a commit, etcd returns recent rows from its cache as well
				}
				done = rows[i]
				if err := errors.Join(m.ctx.Err(), c.record(rows[i], values[i])); err != nil {
					return err
				}
			}
		}
		return c.checkHeads()
	})
}

// survive turns the panics and bad memory accesses of reading a damaged file into ErrDamaged.
func survive(read func() error) (err error) {
	defer debug.SetPanicOnFault(debug.SetPanicOnFault(true))
	defer func() {
		if p := recover(); p != nil {
			err = fmt.Errorf("%w: %v", ErrDamaged, p)
		}
	}()
	return read()
}
