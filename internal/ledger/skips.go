package ledger

import (
	"bytes"
	"context"
	"fmt"
	"slices"

	"github.com/replayaudit/replayaudit/internal/ledger/etcd"
)

// Each member holds an append's fence against its own disk. One that reads a damaged head then skips an append that
// the others apply, and its revision does not show that anything has happened.

var errSkipped = fmt.Errorf("%w: this copy has skipped an append that the log holds", ErrDamaged)

// tripwire makes a member that skips an append put a value in the stream's head that fails its checksum, so that every
// copy of its database shows the skip too. after was once the head, so only a next entry can make a sound fence fail.
func tripwire(stream string, after Head) *etcd.Tripwire {
	return &etcd.Tripwire{Absent: entryKey(stream, after.Seq+1), Mark: []byte("skipped")}
}

// checkHeads fails if this member has skipped an append, or cannot tell. It looks only if the log has grown, and
// callers that come together share one look.
func (m *member) checkHeads(ctx context.Context) (err error) {
	if needed := m.etcd.Applied(); m.headsCheckedAt.Load() < needed {
		m.checkingHeads.Lock()
		defer m.checkingHeads.Unlock()
		if m.headsCheckedAt.Load() < needed {
			err = m.withStorage(func() error { return m.checkNewWrites(ctx) })
		}
	}
	if err == nil && m.unreadUpTo.Load() > m.comparedAt.Load() {
		return fmt.Errorf("%w: this copy has yet to be compared with another, as a member has an older release", ErrUnavailable)
	}
	return err
}

// checkNewWrites holds the heads against the writes that were applied since the last check. That finds a skip without a
// mark too, as of an append by an older release: whether it held or met a conflict, a fence is never the head again.
func (m *member) checkNewWrites(ctx context.Context) error {
	ctx, cancel := m.requestContext(ctx)
	defer cancel()
	writes, err := m.etcd.AppliedAfter(ctx, m.headsCheckedAt.Load())
	if err != nil {
		return unavailable(err)
	}
	heads, err := m.etcd.Fences(ctx, []byte(headPrefix), []byte(headsEnd))
	if err != nil {
		return unavailable(err)
	}
	for _, head := range heads {
		if _, err := decodeHead(head); err != nil {
			return err
		}
	}
	for _, fence := range writes.Fences {
		if _, err := decodeHead(fence.Value); err != nil && fence.Value != nil || bytes.Equal(fence.Value, heads[string(fence.Key)]) {
			return errSkipped
		}
	}
	if writes.Gap && slices.ContainsFunc(m.voters(), func(v voter) bool { return v.RaftID.ofOlderRelease() }) {
		m.unreadUpTo.Store(writes.UpTo)
	}
	m.headsCheckedAt.Store(writes.UpTo)
	return nil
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
	if own.ClusterID == 0 || own.ClusterID != theirs.ClusterID || own.Index > theirs.Index {
		return
	}
	if own.withoutEffect() > theirs.withoutEffect() {
		m.fail(errSkipped)
	} else {
		m.comparedAt.Store(own.Index)
	}
}

func (p progress) String() string { return fmt.Sprintf("%d-%d-%d", p.ClusterID, p.Index, p.Revision) }

func parseProgress(text string) (p progress) {
	if _, err := fmt.Sscanf(text, "%d-%d-%d", &p.ClusterID, &p.Index, &p.Revision); err != nil {
		return progress{}
	}
	return p
}
