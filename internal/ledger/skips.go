package ledger

import (
	"context"
	"fmt"
)

// Each member holds an append's fence against its own disk. One that reads a damaged head then skips an append that
// the others apply, and its revision does not show that anything has happened.

var errSkipped = fmt.Errorf("%w: this copy has skipped an append that the log holds", ErrDamaged)

// checkHeads finds the damage behind a skip, unless that has passed. It looks only if the log has grown.
func (m *member) checkHeads(ctx context.Context) error {
	applied := m.etcd.Applied()
	if m.headsCheckedAt.Load() == applied {
		return nil
	}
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
