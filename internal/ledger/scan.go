package ledger

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"runtime/debug"

	"github.com/replayaudit/replayaudit/internal/ledger/etcd"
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

// record takes etcd's next record. Every revision appends an entry, and entries are never
// compacted, so a gap in the revisions shows a loss even if it took a whole stream.
func (c *chains) record(kv etcd.Record) error {
	if kv.Revision != c.revision && kv.Revision != c.revision+1 {
		return fmt.Errorf("%w: revision %d follows %d", ErrDamaged, kv.Revision, c.revision)
	}
	c.revision = kv.Revision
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
		at, err := etcd.ReadDatabase(path, c.record)
		applied = position(at)
		return err
	})
	if err == nil {
		err = c.checkHeads()
	}
	return applied, err
}

// replay does to the chains what etcd would do with a log entry. An entry that the database claims
// to have applied must have no effect left: its fence was a head that had already existed.
func (c *chains) replay(e etcd.LogEntry, applied bool) error {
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

// scan visits all that a stopped node holds: its database, and then the rest of its log.
func (d *disk) scan(visit visitor) (h holding, err error) {
	dir := d.path(currentDir)
	c := newChains(visit)
	var log []etcd.LogEntry
	logErr := survive(func() (err error) { h.End, log, err = d.readLog(dir); return err })

	// A snapshot from the leader is in the log a moment before its database takes the old one's place.
	db := etcd.ReceivedDatabasePath(dir, h.End.Index)
	if _, err := os.Stat(db); err != nil {
		db = etcd.DatabasePath(dir)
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

func (d *disk) readLog(dir string) (position, []etcd.LogEntry, error) {
	start, entries, err := etcd.ReadLog(d.log, dir)
	return position(start), entries, err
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
	return m.attached(func() error {
		c := newChains(visit)
		if err := m.etcd.Walk(func(r etcd.Record) error { return errors.Join(m.ctx.Err(), c.record(r)) }); err != nil {
			return err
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
