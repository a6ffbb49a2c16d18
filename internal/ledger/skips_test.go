package ledger

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"sync"
	"testing"
	"time"

	"go.etcd.io/etcd/server/v3/storage/datadir"
	"go.uber.org/zap"

	"github.com/replayaudit/replayaudit/internal/checksum"
	"github.com/replayaudit/replayaudit/internal/ledger/etcd"
)

// flip changes a bit in each copy of some bytes in a running node's database.
func flip(l *Ledger, good []byte) {
	l.runningMember().etcd.Server().Backend().ForceCommit()
	db, err := os.OpenFile(datadir.ToBackendFileName(l.disk.path(currentDir)), os.O_RDWR, 0)
	must(err)
	defer db.Close()
	data, _ := os.ReadFile(db.Name())
	for at := bytes.Index(data, good); at >= 0; at = bytes.Index(data, good) {
		data[at] ^= 1
		_, err = db.WriteAt(data[at:at+1], int64(at))
		must(err)
	}
}

func TestNoBarrierPassesASkippedAppend(t *testing.T) {
	t.Parallel()
	l := openReady(t, Config{Dir: t.TempDir()})
	head, m := fill(t, l, 30, 1)["s0"], l.runningMember()
	_, err := l.Head(t.Context(), "s0") // Reads then find it in a cache, which the fence does not use.
	must(err)
	flip(l, head.encode())
	fence := etcd.Record{Key: []byte(headPrefix + "s0"), Value: head.fence()}
	_, _ = m.etcd.Write(t.Context(), etcd.Write{Fence: fence, Puts: []etcd.Record{fence}}) // as another node's append
	if revision, err := l.Barrier(t.Context()); err == nil {
		t.Errorf("revision %d passes for current", revision)
	}
}

func TestAMemberThatHasSkippedAnAppendTakesANewCopy(t *testing.T) {
	t.Parallel()
	l := openReady(t, Config{Dir: t.TempDir()})
	fill(t, l, 3, 1)
	m := l.runningMember()
	if _, err := l.Append(t.Context(), "s0", Head{}, nil); !errors.Is(err, ErrConflict) {
		t.Fatal(err)
	}
	before, err := l.Barrier(t.Context())
	must(err)
	own := progress{m.etcd.ClusterID(), m.etcd.Applied(), m.etcd.Revision()}
	eventually(t, "a reading", func() bool { return m.readings().earlier.Index >= own.Index })
	own = m.readings().earlier
	for _, sound := range []progress{
		{}, own, {own.ClusterID, own.Index + 100, own.Revision + 50}, {own.ClusterID, own.Index - 1, own.Revision},
		{own.ClusterID + 1, own.Index, own.Revision + 1},
	} {
		if m.compareProgress(parseProgress(sound.String())); m.ctx.Err() != nil {
			t.Fatalf("at %v, %v has stopped it", own, sound)
		}
	}
	m.compareProgress(parseProgress(fmt.Sprint(progress{own.ClusterID, own.Index + 100, own.Revision + 101})))
	if m.ctx.Err() == nil {
		t.Fatal("it goes on, though another member has applied the write that it skipped")
	}
	eventually(t, "a new epoch", func() bool {
		after, err := l.Barrier(t.Context())
		return err == nil && after.Epoch() > before.Epoch()
	})
	l.stop() // A lone node begins a generation too, so its epoch alone does not show that damage begins one.
	if <-l.done; int64(l.epochs.last) <= before.Epoch() {
		t.Errorf("its revisions do not come from its epochs, %+v", l.epochs)
	}
}

func TestACopyThatMayNotContinueTheLastBeginsAnEpoch(t *testing.T) {
	var e epochs
	for i, step := range []struct {
		history    string
		generation uint64
		damaged    bool
		epoch      int64
	}{{"a", 3, false, 3}, {"a", 3, false, 3}, {"a", 3, true, 4}, {"a", 3, false, 4}, {"a", 4, false, 5}, {"a/b", 2, false, 6}, {"a/b", 3, false, 7}} {
		e.damaged = step.damaged
		if got := e.begin(roster{History: step.history, Generation: step.generation}).Epoch(); got != step.epoch {
			t.Errorf("step %d has epoch %d", i, got)
		}
	}
}

func TestACopyWhoseMembersAreNotTheRostersIsRefused(t *testing.T) {
	t.Parallel()
	var voters []voter
	for i := range 4 {
		voters = append(voters, voter{Peer{fmt.Sprint("n", i), fmt.Sprint("127.0.0.1:", 1+i)}, raftID(1 + i)})
	}
	r := roster{History: "a", Generation: 1, Voters: voters[:3], In: voters[2], Out: voters[3]}
	for _, each := range []struct {
		members []voter
		sound   bool
	}{{voters[:3], true}, {voters[:2], true}, {voters, true}, {voters[:1], false}, {[]voter{voters[0], voters[2]}, false}} {
		d, err := openDisk(t.TempDir(), peerNet{}, zap.NewNop(), nil)
		must(err)
		_, err = d.replace(voters[0].RaftID, func(db string) (roster, error) {
			return r, d.seed(db, roster{Voters: each.members}, func(visitor) (position, error) { return position{Term: seedTerm, Index: 1}, nil })
		})
		if d.close(); (err == nil) != each.sound || err != nil && !errors.Is(err, ErrDamaged) {
			t.Errorf("with the members %v: %v", each.members, err)
		}
	}
}

func TestASkipLeavesAMarkThatOutlastsTheDamage(t *testing.T) {
	t.Parallel()
	l := openReady(t, Config{Dir: t.TempDir()})
	head, m := fill(t, l, 30, 1)["s0"], l.runningMember()
	// As another node's append. A fence that is one bit off stands for a head that is read so just once.
	write := func(fence []byte, after Head) int64 {
		before := m.etcd.Revision()
		_, _ = m.etcd.Write(t.Context(), etcd.Write{Fence: etcd.Record{Key: []byte(headPrefix + "s0"), Value: fence}, Tripwire: tripwire("s0", after)})
		return m.etcd.Revision() - before
	}
	earlier, err := l.Read(t.Context(), "s0", head.Seq-1, 1)
	must(err)
	for _, conflict := range []Head{{}, earlier[0].Head, {head.Seq, earlier[0].Hash}, {head.Seq + 1, head.Hash}} {
		logged := m.etcd.Applied()
		if _, err := l.Append(t.Context(), "s0", conflict, nil); !errors.Is(err, ErrConflict) || m.etcd.Applied() != logged {
			t.Fatalf("an append after %v is no plain conflict, or has reached the log: %v", conflict, err)
		}
	}
	for _, overtaken := range []Head{{}, earlier[0].Head} { // Its proposer had not seen the next entry.
		if write(overtaken.fence(), overtaken) != 0 {
			t.Fatalf("a conflict after %v has left a mark", overtaken)
		}
	}
	if _, err := l.Barrier(t.Context()); err != nil {
		t.Fatalf("a conflict is taken for a skip: %v", err)
	}
	misread := head.fence()
	if misread[0] ^= 1; write(misread, head) != 1 {
		t.Error("the skip has left no mark")
	}
	if revision, err := l.Barrier(t.Context()); err == nil {
		t.Errorf("revision %d passes for current", revision)
	}
}

func TestReadersThatComeTogetherShareOneCheckOfTheHeads(t *testing.T) {
	t.Parallel()
	l := openReady(t, Config{Dir: t.TempDir()})
	fill(t, l, 3, 1)
	m := l.runningMember()
	m.checkingHeads.Lock()    // Another reader is at it.
	m.headsCheckedAt.Store(0) // The member may just have looked by itself, and left nothing to wait for.
	done := make(chan error, 1)
	go func() { done <- m.checkHeads(t.Context()) }()
	select {
	case <-done:
		t.Fatal("it did not wait for the check that is under way")
	case <-time.After(100 * time.Millisecond):
	}
	const beyond = 1 << 30
	m.headsCheckedAt.Store(beyond)
	m.checkingHeads.Unlock()
	if err := <-done; err != nil || m.headsCheckedAt.Load() != beyond {
		t.Errorf("it has checked them again: %v", err)
	}
}

func TestEveryAppendCarriesThatTripwire(t *testing.T) {
	t.Parallel()
	l := openReady(t, Config{Dir: t.TempDir()})
	head, m := fill(t, l, 30, 1)["s0"], l.runningMember()
	_, err := l.Head(t.Context(), "s0") // As above, only the fence will see the damage.
	must(err)
	flip(l, head.encode())
	before := m.etcd.Revision()
	if _, err := m.append(t.Context(), "s0", head, nil); err == nil {
		t.Fatal("the fence held")
	}
	if errors.Is(context.Cause(m.ctx), errSkipped) && m.etcd.Revision() == before {
		t.Error("the skip has left no mark")
	}
}

func TestMembersCompareTheirProgressWhenOneAsksAnother(t *testing.T) {
	t.Parallel()
	for _, asks := range []bool{true, false} {
		l := openReady(t, Config{Dir: t.TempDir()})
		m := l.runningMember()
		eventually(t, "a reading", func() bool { return m.readings().earlier.ClusterID != 0 })
		own := m.readings().earlier
		ahead := progress{own.ClusterID, own.Index + 100, own.Revision + 110}
		if asks {
			other := httptest.NewServer(checksum.Handler(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
				if parseProgress(r.FormValue("progress")).ClusterID != own.ClusterID {
					t.Error("it did not tell its own progress")
				}
				theirs := report{Progress: ahead}
				theirs.Name = "other"
				must(json.NewEncoder(w).Encode(theirs))
			}), maxPeerRequestBytes))
			eventually(t, "an answer", func() bool {
				return l.ask(t.Context(), Peer{"other", other.Listener.Addr().String()}).Name != ""
			})
			other.Close()
		} else {
			if l.report().Progress.ClusterID != own.ClusterID {
				t.Error("its report lacks its progress")
			}
			l.mux.ServeHTTP(httptest.NewRecorder(), httptest.NewRequest(http.MethodGet, "/ledger/report?progress="+ahead.String(), nil))
		}
		if !errors.Is(context.Cause(m.ctx), errSkipped) {
			t.Errorf("it goes on, having asked: %v", asks)
		}
	}
}

// withoutChecks runs f while the member cannot look at its heads, as if f were too brief for that.
func withoutChecks(m *member, f func()) {
	m.checkingHeads.Lock()
	defer m.checkingHeads.Unlock()
	f()
}

func TestASkipIsSeenThoughTheDiskReadsRightAgain(t *testing.T) {
	t.Parallel()
	for _, older := range []bool{false, true} { // An older release's append has no tripwire.
		for _, misread := range []string{"the fence", "the head and the last entry"} {
			l := openReady(t, Config{Dir: t.TempDir()})
			head, m := fill(t, l, 30, 1)["s0"], l.runningMember()
			next := Entry{Head: head.Next("s0", nil)}
			write := etcd.Write{Fence: etcd.Record{Key: []byte(headPrefix + "s0"), Value: head.fence()}, Tripwire: tripwire("s0", head)}
			write.Puts = []etcd.Record{{Key: entryKey("s0", next.Seq), Value: encodeEntry(head, next)}, {Key: write.Fence.Key, Value: next.encode()}}
			if older {
				write.Tripwire = nil
			}
			withoutChecks(m, func() {
				if misread == "the fence" {
					write.Fence.Value[0] ^= 1
				} else {
					_, err := l.Head(t.Context(), "s0") // Reads then find it in a cache, which the fence does not use.
					must(err)
					wrong := head.Hash
					wrong[0] ^= 1
					flip(l, head.Hash[:])
					defer flip(l, wrong[:])
				}
				if held, _ := m.etcd.Write(t.Context(), write); held {
					t.Fatal("the fence held")
				}
			})
			if revision, err := l.Barrier(t.Context()); err == nil {
				t.Errorf("after a misread of %s, with older %v, revision %d passes for current", misread, older, revision)
			}
		}
	}
}

// growTo appends single entries. As in mustAppend, each has the tests' timeout, and one that got no answer may have held.
func growTo(ctx context.Context, m *member, stream string, seq uint64) error {
	for head := (Head{}); head.Seq < seq; head = head.Next(stream, nil) {
		deadline := time.Now().Add(timeout)
		_, err := m.append(ctx, stream, head, nil)
		for errors.Is(err, ErrUnavailable) && time.Now().Before(deadline) {
			if _, err = m.append(ctx, stream, head, nil); errors.Is(err, ErrConflict) {
				err = nil // The stream has no other writer, so an earlier try held.
			}
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func TestBesideAnOlderReleaseUnreadEntriesAreStaleUntilTheCopyIsCompared(t *testing.T) {
	t.Parallel()
	for _, older := range []bool{false, true} {
		id := newRaftID()
		if older {
			id |= 1 << 62
		}
		d, err := openDisk(t.TempDir(), peerNet{}, zap.NewNop(), nil)
		must(err)
		defer d.close()
		self := voter{Peer{"n0", "127.0.0.1:1"}, id}
		must(d.bootstrap(id, roster{History: "a", Generation: 1, ClusterID: 1, Voters: []voter{self}}, position{}, nil))
		node, err := etcd.Start(etcd.Config{Name: "n0", Dir: d.path(currentDir), URL: "http://" + self.Addr, HeartbeatMs: 10, ElectionTicks: 5, Log: d.log})
		must(err)
		defer node.HardStop()
		m := &member{etcd: node}
		m.ctx, m.end = context.WithCancelCause(t.Context())
		m.leaderCtx.Store(&m.ctx)
		m.catchUp()

		var writers sync.WaitGroup
		for stream := range 100 { // More entries than raft keeps in memory.
			writers.Go(func() {
				if err := growTo(t.Context(), m, fmt.Sprint("s", stream), 13); err != nil {
					t.Error(err)
				}
			})
		}
		if writers.Wait(); t.Failed() {
			return
		}
		if err := m.checkHeads(t.Context()); errors.Is(err, ErrUnavailable) != older {
			t.Errorf("with older %v, before a comparison: %v", older, err)
		}
		m.noteProgress()
		m.noteProgress()
		m.compareProgress(m.readings().most)
		must(m.checkHeads(t.Context()))
	}
}
