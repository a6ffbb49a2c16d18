package ledger

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"

	"github.com/replayaudit/replayaudit/internal/ledger/etcd"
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
	ErrDamaged = etcd.ErrDamaged
)

const (
	// MaxAppendBytes bounds the data of one Append.
	MaxAppendBytes = 8 << 20
	// MaxAppendEntries bounds the entries of one Append.
	MaxAppendEntries = 1024
	// MaxPageEntries bounds the entries of one Read.
	MaxPageEntries = 1024
)

// Revision is a point in the history of the whole ledger. It grows with every append, and
// sometimes without one.
type Revision int64

const epochShift = 40

// Epoch changes whenever entries may have been lost, as in an override, and at some other times. Streams lists
// every stream for a revision of an earlier epoch.
func (r Revision) Epoch() int64 { return int64(r >> epochShift) }

// Append adds entries to the stream, all or none, provided that the stream still ends at after; otherwise it
// returns ErrConflict. It returns the new head once a majority of the configured nodes has the entries on
// disk. Any node may call it.
func (l *Ledger) Append(ctx context.Context, stream string, after Head, entries ...[]byte) (Head, error) {
	return l.appendWithin(ctx, l.cfg.QuotaBytes, stream, after, entries)
}

// AppendBeyondQuota is Append for the few entries that must not wait for a larger quota.
func (l *Ledger) AppendBeyondQuota(ctx context.Context, stream string, after Head, entries ...[]byte) (Head, error) {
	return l.appendWithin(ctx, math.MaxInt64, stream, after, entries)
}

func (l *Ledger) appendWithin(ctx context.Context, quotaBytes int64, stream string, after Head, entries [][]byte) (Head, error) {
	if err := checkName(stream); err != nil {
		return Head{}, err
	}
	size := 0
	for _, data := range entries {
		size += len(data)
	}
	if len(entries) == 0 || len(entries) > MaxAppendEntries || size > MaxAppendBytes {
		return Head{}, fmt.Errorf("%w: an append takes 1 to %d entries and at most %d bytes, not %d and %d",
			ErrInvalid, MaxAppendEntries, MaxAppendBytes, len(entries), size)
	}
	m, err := l.serving()
	if err != nil {
		return Head{}, err
	}
	if used := m.etcd.BytesInUse(); used+int64(size) > quotaBytes {
		if !l.Status().Refused {
			l.update(func() { l.status.Refused = true })
		}
		return Head{}, fmt.Errorf("%w: %d of %d bytes are used; restart the nodes one at a time with a larger quota",
			ErrFull, used, quotaBytes)
	}
	if err := l.disk.checkRoom(int64(size)); err != nil {
		return Head{}, err
	}
	head, err := m.append(ctx, stream, after, entries...)
	return head, cmp.Or(err, l.confirm(m))
}

// Read returns up to limit entries of the stream, beginning with number from (the first is 1). A limit of 0
// means MaxPageEntries. It is linearizable. A page may have fewer than limit entries anywhere; only an empty
// page marks the end.
func (l *Ledger) Read(ctx context.Context, stream string, from uint64, limit int) ([]Entry, error) {
	return l.readFrom(ctx, l.current, stream, from, limit)
}

// ReadCopy is Read from this node's own copy, without asking a majority. It may miss the newest entries, but
// has all those up to any head that this node has returned.
func (l *Ledger) ReadCopy(ctx context.Context, stream string, from uint64, limit int) ([]Entry, error) {
	return l.readFrom(ctx, func(context.Context) (*member, error) { return l.serving() }, stream, from, limit)
}

func (l *Ledger) readFrom(ctx context.Context, source func(context.Context) (*member, error), stream string, from uint64, limit int) ([]Entry, error) {
	if err := checkName(stream); err != nil {
		return nil, err
	}
	if limit <= 0 || limit > MaxPageEntries {
		limit = MaxPageEntries
	}
	m, err := source(ctx)
	if err != nil {
		return nil, err
	}
	page, err := m.read(ctx, stream, max(from, 1), limit)
	if err = cmp.Or(err, l.confirm(m)); err != nil {
		return nil, err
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
	head, err := m.head(ctx, stream)
	return head, cmp.Or(err, l.confirm(m))
}

// Streams lists, by name, at least the streams that grew after since (0 for all), and the revision
// up to which that list is complete. It asks no majority: Barrier says whether that revision is current.
func (l *Ledger) Streams(ctx context.Context, since Revision) ([]Stream, Revision, error) {
	m, err := l.serving()
	if err != nil {
		return nil, 0, err
	}
	now := m.revision()
	streams, err := m.streams(ctx, since)
	return streams, now, cmp.Or(err, l.confirm(m))
}

// Barrier returns a revision that includes every append acknowledged before the call. A cache that
// has reached it may answer linearizably. Concurrent calls share one round trip to a majority.
func (l *Ledger) Barrier(ctx context.Context) (Revision, error) {
	m, err := l.current(ctx)
	if err == nil {
		err = m.checkHeads(ctx)
	}
	if err != nil {
		return 0, err
	}
	return m.revision(), nil
}

// ConfirmLead fails unless a majority confirms, during the call, that this node leads. Status may be out of date.
func (l *Ledger) ConfirmLead(ctx context.Context) error {
	m, err := l.current(ctx)
	if err == nil && m.etcd.Leader() != m.etcd.ID() {
		return fmt.Errorf("%w: %s no longer leads", ErrUnavailable, l.cfg.Name)
	}
	return err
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
	return m, cmp.Or(m.barrier(ctx), l.confirm(m))
}
