package ledger

import (
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/replayaudit/replayaudit/internal/ledger/etcd"
)

func appendTo(t *testing.T, l *Ledger, head Head, data []byte) Head {
	eventually(t, "an entry is written", func() bool {
		_, err := l.Append(t.Context(), "s", head, data)
		return err == nil || errors.Is(err, ErrConflict)
	})
	return head.Next("s", data)
}

func TestAnOlderLogThatIsWrittenInPlaceIsAReplacement(t *testing.T) {
	for name, large := range map[string]int{"the first segment": 0, "a later segment": 5} {
		t.Run(name, func(t *testing.T) {
			l, head := alone(t, nil)
			for range large {
				head = appendTo(t, l, head, make([]byte, MaxAppendBytes/2))
			}
			segments, err := filepath.Glob(l.disk.path(currentDir, "member/wal/*.wal"))
			must(err)
			older, err := os.ReadFile(segments[len(segments)-1])
			must(err)
			head = appendTo(t, l, head, []byte("second"))
			must(os.WriteFile(segments[len(segments)-1], older, 0o600))
			expectNoAnswers(t, l, head)
			eventually(t, "it says why", func() bool { return t.Failed() || l.Status().Failure == errReplaced.Error() })
		})
	}
}

// filesOfStopped stops a node and watches its files, so that the test can stand in for etcd.
func filesOfStopped(t *testing.T, l *Ledger) *openFiles {
	l.Close()
	files, err := noteOpenFiles(l.disk.path(currentDir))
	must(err)
	t.Cleanup(files.close)
	return files
}

func TestTheSecondOfTwoSnapshotsOfOneIndexIsNoReplacement(t *testing.T) {
	l, _ := alone(t, nil)
	files := filesOfStopped(t, l)
	database, received := etcd.DatabasePath(files.dir), etcd.ReceivedDatabasePath(files.dir, 7)
	data, err := os.ReadFile(database)
	must(errors.Join(err, os.WriteFile(received, data, 0o600), os.WriteFile(received+"2", data, 0o600), os.WriteFile(received+"3", data, 0o600)))
	files.Expect(received)
	must(errors.Join(files.Check(), os.Rename(received+"2", received), os.Rename(received, database)))
	if err := files.Check(); err != nil {
		t.Errorf("the leader's database gives %v", err)
	}
	must(os.Rename(received+"3", database))
	if err := files.Check(); !errors.Is(err, errReplaced) {
		t.Errorf("a stranger's database gives %v", err)
	}
}

func TestANodeThatIsOutOfDescriptorsStillFindsItsFiles(t *testing.T) {
	if os.Getenv("OUT_OF_DESCRIPTORS") == "" { // The limit is the whole process's.
		t.Parallel()
		child := exec.Command(os.Args[0], "-test.run=^"+t.Name()+"$")
		child.Env = append(os.Environ(), "OUT_OF_DESCRIPTORS=1")
		if said, err := child.CombinedOutput(); err != nil {
			t.Errorf("%v: %s", err, said)
		}
		return
	}
	l, _ := alone(t, nil)
	files := filesOfStopped(t, l)
	var limit syscall.Rlimit
	must(syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit))
	must(syscall.Setrlimit(syscall.RLIMIT_NOFILE, &syscall.Rlimit{Max: limit.Max}))
	err := files.Check()
	must(syscall.Setrlimit(syscall.RLIMIT_NOFILE, &limit))
	if err != nil {
		t.Errorf("the check before each of raft's messages gives %v", err)
	}
}

func TestALogThatDoesNotGrowWithAnEntryIsAReplacement(t *testing.T) {
	l, _ := alone(t, nil)
	files := filesOfStopped(t, l)
	must(files.Check())
	files.Logged()
	if err := files.Check(); !errors.Is(err, errReplaced) {
		t.Errorf("a log that has not grown gives %v", err)
	}
}
