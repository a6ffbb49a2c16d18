package etcd

import (
	"testing"
	"testing/synctest"
	"time"

	"go.etcd.io/etcd/server/v3/storage"
	"go.etcd.io/raft/v3/raftpb"
)

type slowLog struct{ storage.Storage }

func (slowLog) Save(raftpb.HardState, []raftpb.Entry) error { time.Sleep(time.Minute); return nil }

func TestOnlyACandidateWaitsForDisksAsSlowAsItsOwn(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const tick = 200 * time.Millisecond
		p := &patientCandidate{Storage: slowLog{}, self: 1, ticker: time.NewTicker(tick), tick: tick}
		for i, state := range []raftpb.HardState{{Term: 1, Vote: 2}, {Term: 2, Vote: 1}, {Term: 2, Vote: 1, Commit: 9}, {}} {
			must(t, p.Save(state, nil))
			saved := time.Now()
			if <-p.ticker.C; (time.Since(saved) > maxPatience) != (i == 1) || time.Since(saved) > maxPatience+tick {
				t.Errorf("after %v the next tick took %v", state, time.Since(saved))
			}
		}
	})
}
