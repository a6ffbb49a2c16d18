package ledger

import (
	"context"
	"fmt"
	"math"

	"github.com/replayaudit/replayaudit/internal/ledger/etcd"
)

// These are a member's operations on etcd. Reads are local; a barrier before them makes them linearizable.

func (m *member) barrier(ctx context.Context) error {
	ctx, cancel := m.requestContext(ctx)
	defer cancel()
	return unavailable(m.etcd.Barrier(ctx))
}

func (m *member) revision() Revision {
	return m.firstRevision + Revision(m.etcd.Revision())
}

// append is the only kind of write that the ledger makes. chainVerifier.replay must interpret it the same
// way.
func (m *member) append(ctx context.Context, stream string, after Head, entries ...[]byte) (Head, error) {
	if err := m.checkEndsAt(ctx, stream, after); err != nil {
		return Head{}, err
	}
	key, head := []byte(headPrefix+stream), after
	write := etcd.Write{Fence: etcd.Record{Key: key, Value: after.fence()}, Tripwire: tripwire(stream, after)}
	for _, data := range entries {
		e := Entry{Head: head.Next(stream, data), Data: data}
		write.Puts = append(write.Puts, etcd.Record{Key: entryKey(stream, e.Seq), Value: encodeEntry(head, e)})
		head = e.Head
	}
	write.Puts = append(write.Puts, etcd.Record{Key: key, Value: head.encode()})

	ctx, cancel := m.requestContext(ctx)
	defer cancel()
	held, err := m.etcd.Write(ctx, write)
	if err != nil {
		return Head{}, unavailable(err)
	}
	if !held {
		if now, err := m.head(ctx, stream); err != nil {
			return Head{}, err
		} else if now == after { // The others have applied it.
			return Head{}, m.fail(errSkipped)
		}
		return Head{}, ErrConflict
	}
	return head, nil
}

// checkEndsAt returns ErrConflict unless the stream ends at after in this member's copy. So every fence in raft's log
// was once its stream's head. A scan and the tripwire both rely on that, to tell a conflict from a lost append.
func (m *member) checkEndsAt(ctx context.Context, stream string, after Head) error {
	head, err := m.head(ctx, stream)
	if err == nil && head.Seq < after.Seq { // This copy may be behind.
		if err = m.barrier(ctx); err == nil {
			head, err = m.head(ctx, stream)
		}
	}
	if err == nil && head != after {
		return ErrConflict
	}
	return err
}

func (m *member) head(ctx context.Context, stream string) (Head, error) {
	kvs, err := m.get(ctx, []byte(headPrefix+stream), nil)
	if err != nil || len(kvs) == 0 {
		return Head{}, err
	}
	head, err := decodeHead(kvs[0].Value)
	if err != nil {
		return Head{}, m.fail(err)
	}
	return head, nil
}

// streams checks every head, and lists those that changed after since.
func (m *member) streams(ctx context.Context, since Revision) (streams []Stream, err error) {
	kvs, err := m.get(ctx, []byte(headPrefix), []byte(headsEnd))
	for _, kv := range kvs {
		head, err := decodeHead(kv.Value)
		if err != nil {
			return nil, m.fail(err)
		}
		if name := string(kv.Key[len(headPrefix):]); name != rosterStream && m.firstRevision+Revision(kv.Revision) > since {
			streams = append(streams, Stream{Name: name, Head: head})
		}
	}
	return streams, err
}

// read returns a page of entries from this member's copy. It fetches a few at a time, so that a page of large
// entries stays bounded.
func (m *member) read(ctx context.Context, stream string, from uint64, limit int) (page []Entry, err error) {
	const step = 16
	for size := 0; len(page) < limit && size < MaxAppendBytes; {
		want := uint64(min(step, limit-len(page)))
		kvs, err := m.get(ctx, entryKey(stream, from), entryKey(stream, from+min(want, math.MaxUint64-from)))
		if err != nil {
			return nil, err
		}
		for _, kv := range kvs {
			name, _, e, err := decodeEntry(kv.Key, kv.Value)
			if err == nil && (name != stream || e.Seq != from) {
				err = fmt.Errorf("%w: entry %d of %q is missing", ErrDamaged, from, stream)
			}
			if err != nil {
				return nil, m.fail(err)
			}
			page, size, from = append(page, e), size+len(e.Data), from+1
		}
		if uint64(len(kvs)) < want {
			break
		}
	}
	return page, nil
}

func (m *member) get(ctx context.Context, key, end []byte) ([]etcd.Record, error) {
	var records []etcd.Record
	err := m.withStorage(func() (err error) {
		records, err = m.etcd.Range(ctx, key, end)
		return unavailable(err)
	})
	if err != nil {
		return nil, err
	}
	return records, nil
}

func unavailable(err error) error {
	if err == nil {
		return nil
	}
	return fmt.Errorf("%w: no majority answered in time (%v)", ErrUnavailable, err)
}
