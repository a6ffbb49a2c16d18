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
		d, err := openDisk(t.TempDir(), peerNet{}, zap.NewNop())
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
	skip := func(after Head) int64 {
		tripwire, err := m.tripwire(t.Context(), "s0", after)
		must(err)
		fence, before := etcd.Record{Key: []byte(headPrefix + "s0"), Value: after.fence()}, m.etcd.Revision()
		fence.Value[0] ^= 1
		_, _ = m.etcd.Write(t.Context(), etcd.Write{Fence: fence, Tripwire: tripwire})
		return m.etcd.Revision() - before
	}
	earlier, err := l.Read(t.Context(), "s0", head.Seq-1, 1)
	must(err)
	for _, conflict := range []Head{earlier[0].Head, {head.Seq, earlier[0].Hash}, {head.Seq + 1, head.Hash}} {
		if _, err := l.Append(t.Context(), "s0", conflict, nil); skip(conflict) != 0 || !errors.Is(err, ErrConflict) {
			t.Fatalf("an append after %v is no plain conflict: %v", conflict, err)
		}
	}
	skip(head)
	if revision, err := l.Barrier(t.Context()); err == nil {
		t.Errorf("revision %d passes for current", revision)
	}
}

func TestReadersThatComeTogetherShareOneCheckOfTheHeads(t *testing.T) {
	t.Parallel()
	l := openReady(t, Config{Dir: t.TempDir()})
	fill(t, l, 3, 1)
	m := l.runningMember()
	m.checkingHeads.Lock() // Another reader is at it.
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

func TestKnownBugASkipThatLeavesNoMarkPassesForCurrent(t *testing.T) {
	t.Parallel()
	for _, older := range []bool{false, true} {
		l := openReady(t, Config{Dir: t.TempDir()})
		head, m := fill(t, l, 30, 1)["s0"], l.runningMember()
		tripwire, err := m.tripwire(t.Context(), "s0", head)
		must(err)
		// As another node's append. What is one bit off here stands for what the disk gives so just once.
		fence := etcd.Record{Key: []byte(headPrefix + "s0"), Value: head.fence()}
		fence.Value[0] ^= 1
		tripwire.Begins.Value[0] ^= 1
		if older {
			tripwire = nil
		}
		held, err := m.etcd.Write(t.Context(), etcd.Write{Fence: fence, Tripwire: tripwire})
		if held {
			t.Fatal("the fence held")
		}
		if _, stale := l.Barrier(t.Context()); err != nil || stale != nil {
			t.Errorf("%v, %v. If the bug is gone, delete this test, and its line in the README's known issues", err, stale)
		}
	}
}
