package ledger

import (
	"context"
	"errors"
	"fmt"
	"math"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
)

var (
	// ErrConflict means that the stream does not end at the given head. Nothing was written.
	ErrConflict = errors.New("ledger: the stream has moved on")
	// ErrUnavailable means that no majority answered in time. An Append that returns it may still
	// take effect. Repeating it is safe: at most one append ever follows a given head.
	ErrUnavailable = errors.New("ledger: unavailable")
	// ErrInvalid means that the request can never succeed.
	ErrInvalid = errors.New("ledger: invalid request")
	// ErrFull means that the ledger has reached its quota. Nothing was written; reads go on.
	ErrFull = errors.New("ledger: full")
	// ErrDamaged means that stored bytes do not match their hashes.
	ErrDamaged = errors.New("ledger: damaged")
)

const (
	// MaxAppendBytes bounds the data of one Append.
	MaxAppendBytes = 8 << 20
	// MaxAppendEntries bounds the entries of one Append.
	MaxAppendEntries = 1024
	// MaxPageEntries bounds the entries of one Read.
	MaxPageEntries = 1024
)

// Revision is a point in the history of the whole ledger. It grows with every append.
type Revision int64

// Append adds entries to the stream, all or none, if the stream still ends at after. It returns the
// new head once a majority of the configured nodes has the entries on disk. Any node may call it.
func (l *Ledger) Append(ctx context.Context, stream string, after Head, entries ...[]byte) (Head, error) {
	if err := checkName(stream); err != nil {
		return Head{}, err
	}
	head, size := after, 0
	var puts []*pb.RequestOp
	for _, data := range entries {
		e := Entry{Head: head.Next(stream, data), Data: data}
		puts = append(puts, put(entryKey(stream, e.Seq), encodeEntry(head, e)))
		head, size = e.Head, size+len(data)
	}
	if len(entries) == 0 || len(entries) > MaxAppendEntries || size > MaxAppendBytes {
		return Head{}, fmt.Errorf("%w: an append takes 1 to %d entries and at most %d bytes, not %d and %d",
			ErrInvalid, MaxAppendEntries, MaxAppendBytes, len(entries), size)
	}
	m, err := l.serving()
	if err != nil {
		return Head{}, err
	}
	if used := m.etcd.Backend().SizeInUse(); used+int64(size) > l.cfg.QuotaBytes {
		return Head{}, fmt.Errorf("%w: %d of %d bytes are used; restart the nodes one at a time with a larger quota",
			ErrFull, used, l.cfg.QuotaBytes)
	}
	var old []byte
	if after != (Head{}) {
		old = after.encode()
	}
	if err := m.swap(ctx, headPrefix+stream, old, head.encode(), puts...); err != nil {
		return Head{}, err
	}
	return head, nil
}

// Read returns up to limit entries of the stream, beginning with number from (the first is 1). It is
// linearizable. A page may be short of limit anywhere; only an empty page marks the end.
func (l *Ledger) Read(ctx context.Context, stream string, from uint64, limit int) ([]Entry, error) {
	if err := checkName(stream); err != nil {
		return nil, err
	}
	if limit <= 0 || limit > MaxPageEntries {
		limit = MaxPageEntries
	}
	m, err := l.current(ctx)
	if err != nil {
		return nil, err
	}
	from = max(from, 1)
	kvs, err := m.get(ctx, &pb.RangeRequest{
		Key: entryKey(stream, from), RangeEnd: entryKey(stream, from+min(uint64(limit), math.MaxUint64-from)),
	})
	if err != nil {
		return nil, err
	}
	page := make([]Entry, len(kvs))
	for i, kv := range kvs {
		if _, _, page[i], err = decodeEntry(kv.Key, kv.Value); err != nil {
			return nil, m.fail(err)
		}
	}
	return page, nil
}

// Head returns the end of the stream. It is linearizable.
func (l *Ledger) Head(ctx context.Context, stream string) (Head, error) {
	if err := checkName(stream); err != nil {
		return Head{}, err
	}
	m, err := l.current(ctx)
	if err != nil {
		return Head{}, err
	}
	kvs, err := m.get(ctx, &pb.RangeRequest{Key: []byte(headPrefix + stream)})
	if err != nil || len(kvs) == 0 {
		return Head{}, err
	}
	return decodeHead(kvs[0].Value)
}

// Streams lists, by name, at least the streams that grew after since (0 for all), and the revision
// up to which that list is complete. It is linearizable.
func (l *Ledger) Streams(ctx context.Context, since Revision) ([]Stream, Revision, error) {
	m, err := l.current(ctx)
	if err != nil {
		return nil, 0, err
	}
	now := m.revision()
	kvs, err := m.get(ctx, &pb.RangeRequest{
		Key: []byte(headPrefix), RangeEnd: []byte("h0"), MinModRevision: max(int64(since-m.firstRevision)+1, 0),
	})
	if err != nil {
		return nil, 0, err
	}
	streams := make([]Stream, len(kvs))
	for i, kv := range kvs {
		streams[i].Name = string(kv.Key[len(headPrefix):])
		if streams[i].Head, err = decodeHead(kv.Value); err != nil {
			return nil, 0, m.fail(err)
		}
	}
	return streams, now, nil
}

// Barrier returns a revision that includes every append acknowledged before the call. A cache that
// has reached it may answer linearizably. Concurrent calls share one round trip to a majority.
func (l *Ledger) Barrier(ctx context.Context) (Revision, error) {
	m, err := l.current(ctx)
	if err != nil {
		return 0, err
	}
	return m.revision(), nil
}

// Changed returns a channel that is closed when a stream next grows, or the leader or this node's
// readiness changes. Take the channel first and read afterwards, so that no change is missed.
func (l *Ledger) Changed() <-chan struct{} {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.changed
}

// current returns the local member once it has applied everything acknowledged before the call.
func (l *Ledger) current(ctx context.Context) (*member, error) {
	m, err := l.serving()
	if err != nil {
		return nil, err
	}
	return m, m.barrier(ctx)
}

func (m *member) barrier(ctx context.Context) error {
	ctx, cancel := m.bound(ctx)
	defer cancel()
	return unavailable(m.etcd.LinearizableReadNotify(ctx))
}

func (m *member) revision() Revision {
	return m.firstRevision + Revision(m.etcd.KV().Rev())
}

// get reads local state; a barrier before it makes the read linearizable.
func (m *member) get(ctx context.Context, r *pb.RangeRequest) ([]*mvccpb.KeyValue, error) {
	r.Serializable = true
	resp, err := m.etcd.Range(ctx, r)
	if err != nil {
		return nil, unavailable(err)
	}
	return resp.Kvs, nil
}

// swap sets key to value, and does also, if key holds old (nil: if it does not exist). It is the
// only kind of write that the ledger makes.
func (m *member) swap(ctx context.Context, key string, old, value []byte, also ...*pb.RequestOp) error {
	fence := &pb.Compare{Key: []byte(key), Target: pb.Compare_VALUE, TargetUnion: &pb.Compare_Value{Value: old}}
	if old == nil {
		fence.Target, fence.TargetUnion = pb.Compare_VERSION, &pb.Compare_Version{}
	}
	ctx, cancel := m.bound(ctx)
	defer cancel()
	resp, err := m.etcd.Txn(ctx, &pb.TxnRequest{Compare: []*pb.Compare{fence}, Success: append(also, put([]byte(key), value))})
	if err != nil {
		return unavailable(err)
	}
	if !resp.Succeeded {
		return ErrConflict
	}
	return nil
}

func put(key, value []byte) *pb.RequestOp {
	return &pb.RequestOp{Request: &pb.RequestOp_RequestPut{RequestPut: &pb.PutRequest{Key: key, Value: value}}}
}

func unavailable(err error) error {
	if err == nil {
		return nil
	}
	return fmt.Errorf("%w: no majority answered: %w", ErrUnavailable, err)
}
