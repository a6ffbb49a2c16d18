package ledger

import (
	"context"
	"fmt"
	"slices"

	"github.com/replayaudit/replayaudit/internal/ledger/etcd"
)

// Each member holds an append's fence against its own disk. One that reads a damaged head then skips an append that
// the others apply, and its revision does not show that anything has happened.

var errSkipped = fmt.Errorf("%w: this copy has skipped an append that the log holds", ErrDamaged)

// tripwire makes a member that skips an append put a value in the stream's head that fails its checksum. It tells
// a skip from a conflict by the stream's entries: where those end at after, a sound fence holds.
func (m *member) tripwire(ctx context.Context, stream string, after Head) (*etcd.Tripwire, error) {
	if after.Seq == 0 { // That fence reads no disk.
		return nil, nil
	}
	key := entryKey(stream, after.Seq)
	last, err := m.get(ctx, key, nil)
	if err != nil || len(last) == 0 || len(last[0].Value) < len(after.Hash) {
		return nil, err
	}
	hashes := slices.Concat(last[0].Value[:len(after.Hash)], after.Hash[:24]) // Eight bytes of it must follow.
	return &etcd.Tripwire{Begins: etcd.Record{Key: key, Value: hashes}, Absent: entryKey(stream, after.Seq+1), Mark: []byte("skipped")}, nil
}

// checkHeads finds lasting damage behind a skip that left no mark. It looks only if the log has grown, and
// callers that come together share one look.
func (m *member) checkHeads(ctx context.Context) error {
	needed := m.etcd.Applied()
	if m.headsCheckedAt.Load() >= needed {
		return nil
	}
	m.checkingHeads.Lock()
	defer m.checkingHeads.Unlock()
	if m.headsCheckedAt.Load() >= needed {
		return nil
	}
	applied := m.etcd.Applied()
	err := m.withStorage(func() error {
		heads, err := m.etcd.Fences(ctx, []byte(headPrefix), []byte(headsEnd))
		for _, head := range heads {
			if _, err := decodeHead(head); err != nil {
				return err
			}
		}
		return unavailable(err)
	})
	if err == nil {
		m.headsCheckedAt.Store(applied)
	}
	return err
}

// progress is how far a member has come. Each log entry adds one revision or none, the same on every member. So
// the number of entries that added none can only grow, and a member that has more of them than another has further
// on has skipped an append.
type progress struct {
	ClusterID uint64 `json:"cluster_id"`
	Index     uint64 `json:"index"`
	Revision  int64  `json:"revision"`
}

func (p progress) withoutEffect() int64 { return int64(p.Index) - p.Revision }

// readings are taken apart from any request, since they may wait for the disk. No two numbers can be read at once, so
// most may overstate withoutEffect, and the others may understate it.
type readings struct {
	most, least progress
	// earlier is the last least, which is seldom beyond the other members' most.
	earlier progress
}

func (m *member) noteProgress() {
	if !m.caughtUp.Load() {
		return
	}
	applied := m.etcd.Applied()
	revision := m.etcd.Revision()
	id := m.etcd.ClusterID()
	m.noted.Store(&readings{progress{id, m.etcd.Committed(), revision}, progress{id, applied, revision}, m.readings().least})
}

// readings are empty if there is no member, or it has not caught up.
func (m *member) readings() readings {
	if m == nil || m.noted.Load() == nil {
		return readings{}
	}
	return *m.noted.Load()
}

// compareProgress stops a member that has skipped an append.
func (m *member) compareProgress(theirs progress) {
	own := m.readings().earlier
	if own.ClusterID != 0 && own.ClusterID == theirs.ClusterID && own.Index <= theirs.Index && own.withoutEffect() > theirs.withoutEffect() {
		m.fail(errSkipped)
	}
}

func (p progress) String() string { return fmt.Sprintf("%d-%d-%d", p.ClusterID, p.Index, p.Revision) }

func parseProgress(text string) (p progress) {
	if _, err := fmt.Sscanf(text, "%d-%d-%d", &p.ClusterID, &p.Index, &p.Revision); err != nil {
		return progress{}
	}
	return p
}
