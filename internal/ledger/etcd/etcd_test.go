package etcd

import (
	"bytes"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"go.etcd.io/bbolt"
	"go.uber.org/zap"
)

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// TestWhatWeRelyOn takes a directory that we wrote through a real etcd, and reads back what that wrote.
func TestWhatWeRelyOn(t *testing.T) {
	dir, log, ctx, self := t.TempDir(), zap.NewNop(), t.Context(), Member{7, "n0", "http://127.0.0.1:1"}
	want := []Record{{[]byte("head"), []byte("0"), 2}}
	must(t, os.MkdirAll(filepath.Dir(DatabasePath(dir)), 0o700))
	must(t, Seed(log, DatabasePath(dir), []Member{self}, func(commit func([]Record)) (Position, error) {
		commit(want)
		return Position{Term: 3, Index: 10}, nil
	}))
	_, err := WriteLog(log, dir, self.ID, 99, 5)
	must(t, err)

	// Its election timer is an hour, so only the signal can make it lead. It shows no term until it has applied an entry.
	n, err := Start(Config{Name: self.Name, Dir: dir, URL: self.URL, HeartbeatMs: 100, ElectionTicks: 36_000, Log: log})
	must(t, err)
	defer n.HardStop()
	for deadline := time.Now().Add(time.Minute); n.Leader() != self.ID || n.server.Term() == 0; time.Sleep(10 * time.Millisecond) {
		if n.Tell(ctx, Campaign); time.Now().After(deadline) {
			t.Fatal("raft no longer takes a signal")
		}
	}
	if !slices.Equal(n.Members(), []Member{self}) || n.ClusterID() != 99 || n.server.Term() <= 5 {
		t.Errorf("etcd took our files for members %v of cluster %d in term %d", n.Members(), n.ClusterID(), n.server.Term())
	}

	// Enough to need branch pages and values that span pages. Every third write has a stale fence.
	var writes []Write
	for i, head := 1, want[0].Value; i <= 90; i++ {
		w := Write{Record{Key: []byte("head"), Value: head}, []Record{
			{Key: fmt.Appendf(nil, "entry-%d", i), Value: bytes.Repeat([]byte{byte(i)}, 100*i)}, {Key: []byte("head"), Value: fmt.Append(nil, i)},
		}, nil}
		if i%3 == 0 {
			w.Fence.Value = nil
		}
		held, err := n.Write(ctx, w)
		if must(t, err); held != (i%3 != 0) {
			t.Fatalf("the fence of write %d held: %v", i, held)
		}
		if writes = append(writes, w); held {
			head = w.Puts[1].Value
			revision := want[len(want)-1].Revision + 1 // A write takes one revision, and a refused one none.
			want = append(want, Record{w.Puts[0].Key, w.Puts[0].Value, revision}, Record{w.Puts[1].Key, head, revision})
		}
	}
	var got []Record
	collect := func(r Record) error { got = append(got, r); return nil }
	if must(t, n.Walk(collect)); !reflect.DeepEqual(got, want) {
		t.Errorf("a running node shows %d records that differ from the %d written", len(got), len(want))
	}
	snapshot := n.Snapshot()
	if _, ok := snapshot.(interface{ DB() *bbolt.DB }); !ok {
		t.Error("a snapshot no longer leads to bbolt, so ReleasePages does nothing")
	}
	must(t, snapshot.Close())
	n.HardStop()

	got = nil
	applied, err := ReadDatabase(DatabasePath(dir), collect)
	if must(t, err); !reflect.DeepEqual(got, want) {
		t.Errorf("bbolt's pages hold %d records that differ from the %d written", len(got), len(want))
	}
	start, entries, err := ReadLog(log, dir)
	must(t, err)
	var logged []Write
	for _, e := range entries {
		if w, ok := WriteIn(e); ok {
			logged = append(logged, w)
		}
	}
	if start != (Position{3, 10}) || !reflect.DeepEqual(logged, writes) {
		t.Errorf("the log begins at %v, and its %d writes differ from the %d made", start, len(logged), len(writes))
	}
	if last := entries[len(entries)-1]; applied != (Position{last.Term, last.Index}) {
		t.Errorf("the database has applied %v, and the log ends at %d in term %d", applied, last.Index, last.Term)
	}
}

func TestNoOtherPackageImportsEtcd(t *testing.T) {
	packages, err := exec.Command("go", "list", "-f", "{{.ImportPath}} {{.Imports}}", "../../../cmd/...", "../../../internal/...").Output()
	must(t, err)
	for line := range strings.Lines(string(packages)) {
		if name, imports, _ := strings.Cut(line, " "); strings.Contains(imports, "go.etcd.io") != strings.HasSuffix(name, "/ledger/etcd") {
			t.Errorf("%s imports %s", name, imports)
		}
	}
}

func TestADatabaseIsMappedWithRoomForItsQuota(t *testing.T) {
	const quota = 32 << 30
	dir, log, self := t.TempDir(), zap.NewNop(), Member{7, "n0", "http://127.0.0.1:1"}
	must(t, os.MkdirAll(filepath.Dir(DatabasePath(dir)), 0o700))
	must(t, Seed(log, DatabasePath(dir), []Member{self}, func(func([]Record)) (Position, error) { return Position{1, 1}, nil }))
	_, err := WriteLog(log, dir, self.ID, 99, 1)
	must(t, err)
	n, err := Start(Config{Name: self.Name, Dir: dir, URL: self.URL, HeartbeatMs: 100, ElectionTicks: 10, QuotaBytes: quota, Log: log})
	must(t, err)
	defer n.HardStop()
	mappings, err := os.ReadFile("/proc/self/maps")
	if err != nil {
		t.Skip("only Linux lists them")
	}
	var from, to uint64
	for line := range strings.Lines(string(mappings)) {
		if strings.Contains(line, DatabasePath(dir)) {
			_, err = fmt.Sscanf(line, "%x-%x", &from, &to)
		}
	}
	if must(t, err); to-from < quota {
		t.Errorf("%d bytes are mapped", to-from)
	}
}
