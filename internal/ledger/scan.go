package ledger

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"runtime/debug"
	"slices"

	"github.com/replayaudit/replayaudit/internal/ledger/etcd"
)

// A visitor is given entries in the order in which they were appended.
type visitor func(stream string, e Entry) error

// chainVerifier reads etcd's records in order, and accepts them only if every stream's hash chain holds.
type chainVerifier struct {
	visit    visitor
	heads    map[string]Head // computed from the entries
	stored   map[string]Head // as the head keys have them
	revision int64           // of the last entry
	roster   []byte          // the last entry of rosterStream
}

func newChainVerifier(visit visitor) *chainVerifier {
	return &chainVerifier{visit: visit, heads: map[string]Head{}, stored: map[string]Head{}, revision: 1}
}

func (c *chainVerifier) put(key, value []byte) (err error) {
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

// record takes etcd's next record. Every revision appends an entry, and entries are never
// compacted, so a gap in the revisions shows a loss even if it took a whole stream.
func (c *chainVerifier) record(kv etcd.Record) error {
	if kv.Revision != c.revision && kv.Revision != c.revision+1 {
		return fmt.Errorf("%w: revision %d follows %d", ErrDamaged, kv.Revision, c.revision)
	}
	c.revision = kv.Revision
	return c.put(kv.Key, kv.Value)
}

func (c *chainVerifier) checkHeads() error {
	if !maps.Equal(c.heads, c.stored) {
		return fmt.Errorf("%w: a stream does not end at its head", ErrDamaged)
	}
	return nil
}

// readDatabase verifies a database file, and returns the last log entry that was applied to it.
func (c *chainVerifier) readDatabase(path string) (applied position, err error) {
	err = recoverDamage(func() error {
		at, err := etcd.ReadDatabase(path, c.record)
		applied = position(at)
		return err
	})
	if err == nil {
		err = c.checkHeads()
	}
	return applied, err
}

// replay applies a raft log entry as etcd would. applied says that the database claims to contain it already.
// In that case its fence must no longer hold; if it does, the database has lost the write.
func (c *chainVerifier) replay(e etcd.LogEntry, applied bool) error {
	write, ok := etcd.WriteIn(e)
	if !ok || !bytes.Equal(write.Fence.Value, c.heads[string(write.Fence.Key[len(headPrefix):])].fence()) {
		return nil
	}
	if applied {
		return fmt.Errorf("%w: the database lacks log entry %d", ErrDamaged, e.Index)
	}
	for _, put := range write.Puts {
		if err := c.put(put.Key, put.Value); err != nil {
			return err
		}
	}
	return nil
}

// scan verifies and visits all that a stopped node holds: its database, and then the rest of its log.
func (d *disk) scan(visit visitor) (h diskState, err error) {
	dir := d.path(currentDir)
	members, addresses := map[string]bool{}, map[Peer]bool{} // of any roster
	c := newChainVerifier(func(stream string, e Entry) error {
		if stream == rosterStream {
			r, _ := decodeRoster(e.Data) // its hash has been checked
			for _, s := range r.Voters {
				members[s.Name], addresses[s.Peer] = true, true
			}
		}
		return visit(stream, e)
	})
	var log []etcd.LogEntry
	logErr := recoverDamage(func() (err error) { h.End, log, err = d.readLog(dir); return err })
	applied, err := c.readDatabase(databaseAt(dir, h.End))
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
			break // the rest was overwritten by a later leader
		}
		if err := c.replay(e, e.Index <= applied.Index); err != nil {
			return h, err
		}
		h.End = position{Term: e.Term, Index: e.Index}
	}
	h.Roster, err = decodeRoster(c.roster)
	h.Removed = slices.DeleteFunc(slices.Sorted(maps.Keys(members)), func(name string) bool { return h.Roster.voter(name) != voter{} })
	h.Former = slices.DeleteFunc(slices.Collect(maps.Keys(addresses)), func(p Peer) bool { return h.Roster.voter(p.Name).Peer == p })
	return h, err
}

// databaseAt returns the path of the database that goes with a log that begins at start. A snapshot from the
// leader is in the log a moment before its database takes the old one's place.
func databaseAt(dir string, start position) string {
	received := etcd.ReceivedDatabasePath(dir, start.Index)
	if _, err := os.Stat(received); err == nil {
		return received
	}
	return etcd.DatabasePath(dir)
}

func (d *disk) readLog(dir string) (position, []etcd.LogEntry, error) {
	start, entries, err := etcd.ReadLog(d.log, dir)
	return position(start), entries, err
}

func (d *disk) empty() bool {
	_, err := os.Stat(d.path(currentDir))
	return errors.Is(err, fs.ErrNotExist)
}

// inspect returns the state of the disk, for comparison in a cold start.
func (d *disk) inspect() diskState {
	if err := d.finishReplace(); err != nil {
		return diskState{Damage: err.Error()}
	}
	if d.empty() {
		return diskState{}
	}
	h, err := d.scan(func(string, Entry) error { return nil })
	if err != nil {
		return diskState{Damage: err.Error()}
	}
	return h
}

// walk verifies and visits a running member's entries as of one moment. Damage stops the member.
func (m *member) walk(visit visitor) error {
	return m.withStorage(func() error {
		c := newChainVerifier(visit)
		if err := m.etcd.Walk(func(r etcd.Record) error { return errors.Join(m.ctx.Err(), c.record(r)) }); err != nil {
			return err
		}
		return c.checkHeads()
	})
}

// recoverDamage runs read, and turns the panics and bad memory accesses that a damaged file causes into
// ErrDamaged.
func recoverDamage(read func() error) (err error) {
	defer debug.SetPanicOnFault(debug.SetPanicOnFault(true))
	defer func() {
		if p := recover(); p != nil {
			err = fmt.Errorf("%w: %v", ErrDamaged, p)
		}
	}()
	return read()
}
