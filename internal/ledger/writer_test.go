package ledger

import (
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"
)

// alone returns a node in this process, and the head after its first entry.
func alone(t *testing.T, lease func() error) (*Ledger, Head) {
	t.Parallel()
	l, err := Open(t.Context(), Config{Dir: t.TempDir(), Log: slog.New(slog.DiscardHandler), Lease: lease})
	must(err)
	t.Cleanup(l.Close)
	eventually(t, "an entry is written", func() bool {
		_, err := l.Append(t.Context(), "s", Head{}, []byte("first"))
		return err == nil || errors.Is(err, ErrConflict)
	})
	return l, Head{}.Next("s", []byte("first"))
}

func expectNoAnswers(t *testing.T, l *Ledger, head Head) {
	t.Helper()
	_, appended := l.Append(t.Context(), "s", head, []byte("guilty"))
	_, _, listed := l.Streams(t.Context(), 0)
	_, read := l.ReadCopy(t.Context(), "s", 1, 0)
	_, fresh := l.Barrier(t.Context())
	for i, err := range []error{appended, listed, read, fresh} {
		if !errors.Is(err, ErrUnavailable) {
			t.Errorf("call %d gives %v", i, err)
		}
	}
}

func TestANodeWhoseFilesWereReplacedAcknowledgesNothing(t *testing.T) {
	for _, part := range []string{".", "member/wal", "member/snap"} {
		t.Run(part, func(t *testing.T) {
			l, head := alone(t, nil)
			files, moved := l.disk.path(currentDir, part), filepath.Join(l.cfg.Dir, "moved")
			must(errors.Join(os.Rename(files, moved), os.CopyFS(files, os.DirFS(moved))))
			expectNoAnswers(t, l, head)
			eventually(t, "it says why", func() bool { return l.Status().Failure == errReplaced.Error() })
		})
	}
}

func TestANewSegmentOfTheLogIsNoReplacement(t *testing.T) {
	l, head := alone(t, nil)
	for range 5 {
		data := make([]byte, MaxAppendBytes/2)
		eventually(t, "an entry is written", func() bool {
			_, err := l.Append(t.Context(), "s", head, data)
			return err == nil || errors.Is(err, ErrConflict)
		})
		head = head.Next("s", data)
	}
	must(l.confirm(l.runningMember()))
}

func TestANodeWithoutItsLeaseAcknowledgesNothing(t *testing.T) {
	var lost atomic.Bool
	l, head := alone(t, func() error {
		if lost.Load() {
			return errors.New("lost")
		}
		return nil
	})
	lost.Store(true)
	expectNoAnswers(t, l, head)
}

func TestANodeWhoseFilesAreAwayGoesOnOnceTheyAreBack(t *testing.T) {
	l, head := alone(t, nil)
	database := l.disk.path(currentDir, "member/snap/db")
	must(os.Rename(database, database+".away"))
	expectNoAnswers(t, l, head)
	must(os.Rename(database+".away", database))
	eventually(t, "it answers", func() bool { _, err := l.Barrier(t.Context()); return err == nil })
}

func TestANodeLeavesItsClusterWhileItsLogIsAway(t *testing.T) {
	c := startCluster(t, 3)
	roles := c.roles()
	hideLog := func(n *node) (putBack func()) {
		segments, err := filepath.Glob(filepath.Join(n.Dir, currentDir, "member/wal/*.wal"))
		must(err)
		must(os.Rename(segments[0], segments[0]+".away"))
		n.awaitReason(errAway.Error())
		return func() { must(os.Rename(segments[0]+".away", segments[0])) }
	}
	roles[0].write("a")
	first := hideLog(roles[0])
	roles[1].write("b")
	leader, follower := roles[1], roles[2]
	if c.roles()[0] == follower {
		leader, follower = follower, leader
	}
	second := hideLog(follower)
	leader.awaitReason("without a leader")
	first()
	second()
	c.expect("a b", roles...)
}
