package ledger

import (
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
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
		head = appendTo(t, l, head, make([]byte, MaxAppendBytes/2))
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

func TestNodesWithoutTheirFilesMakeNoMajorityEvenForAMoment(t *testing.T) {
	for name, each := range map[string]struct {
		part  string
		whole int // the leader is 0
	}{"followers' logs": {"member/wal", 0}, "followers' databases": {"member/snap/db", 0}, "the leader's database": {"member/snap/db", 1}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := startCluster(t, 3)
			c.nodes[0].write("first")
			c.expect("first", c.nodes...)
			roles := c.roles()
			for i, n := range roles {
				if i != each.whole {
					must(os.Rename(filepath.Join(n.Dir, currentDir, each.part), filepath.Join(n.Dir, "away")))
				}
			}
			if roles[each.whole].do(request{Op: "append", Stream: "s", After: afterFirst, Data: []byte("guilty")}).Err == "" {
				t.Error("an entry on one disk was acknowledged")
			}
		})
	}
}

func TestALoneNodeWithoutItsFilesIsNotReady(t *testing.T) {
	l, _ := alone(t, nil)
	must(os.Remove(l.disk.path(currentDir, "member/snap/db")))
	eventually(t, "it says why", func() bool { return strings.Contains(l.Status().Reason, "its files cannot be found") })
}

func TestAnOlderDatabaseThatIsWrittenInPlaceIsAReplacement(t *testing.T) {
	l, head := alone(t, nil)
	database := l.disk.path(currentDir, "member/snap/db")
	older, err := os.ReadFile(database)
	must(err)
	appendTo(t, l, head, []byte("guilty"))
	files := filesOfStopped(t, l)
	must(errors.Join(files.Check(), os.WriteFile(database, older, 0o600)))
	if err := files.Check(); !errors.Is(err, errReplaced) {
		t.Errorf("the check gives %v", err)
	}
}
