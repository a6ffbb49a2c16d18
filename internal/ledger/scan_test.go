package ledger

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/server/v3/storage/datadir"
	"go.uber.org/zap"
)

// fill appends to a few streams, and returns where they end.
func fill(t testing.TB, l *Ledger, appends, size int) map[string]Head {
	heads := map[string]Head{}
	for i := range appends {
		stream := fmt.Sprint("s", i%3)
		heads[stream] = mustAppend(t, l, stream, heads[stream], fmt.Appendf(nil, "entry %*d", size, i))
	}
	return heads
}

// A cold start trusts the disk whose log ends last. So whatever happens to its files, a disk must either
// report damage, or report an earlier end, or really hold everything.
func TestDamageNeverPassesForAWholeDisk(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	l := openReady(t, Config{Dir: dir})
	want := fill(t, l, 30, 200)
	l.Close()
	d, err := openDisk(dir, peerNet{}, zap.NewNop(), nil)
	must(err)
	defer d.close()
	whole := d.inspect()
	if whole.Damage != "" {
		t.Fatal(whole.Damage)
	}

	logs, _ := filepath.Glob(filepath.Join(datadir.ToWALDir(d.path(currentDir)), "*.wal"))
	tried, noticed := 0, 0
	for _, path := range append(logs, datadir.ToBackendFileName(d.path(currentDir))) {
		good, err := os.ReadFile(path)
		must(err)
		good = good[:min(len(good), len(bytes.TrimRight(good, "\x00"))+8192)]
		for at := 0; at < len(good); at += 251 {
			flipped, zeroed := bytes.Clone(good), bytes.Clone(good)
			flipped[at] ^= 1 << (at % 8)
			clear(zeroed[at:min(at+512, len(good))])
			for how, bad := range map[string][]byte{"flipped": flipped, "zeroed": zeroed, "cut": good[:at]} {
				must(os.WriteFile(path, bad, 0o600))
				got := map[string]Head{}
				h, err := d.scan(func(stream string, e Entry) error { got[stream] = e.Head; return nil })
				delete(got, rosterStream)
				if tried++; errors.Is(err, ErrDamaged) {
					noticed++
				} else if order := h.End.compare(whole.End); err != nil || order > 0 || order == 0 && !maps.Equal(got, want) {
					t.Fatalf("%s %s at %d: ends at %v with %v, %v", filepath.Base(path), how, at, h.End, got, err)
				}
			}
		}
		must(os.WriteFile(path, good, 0o600))
	}
	t.Logf("%d spoilt disks: %d called damaged, the rest whole or honestly older", tried, noticed)
}

// One flipped bit can do this. A node that died of it would die again at every start.
func TestAPageThatPointsAtItselfIsDamage(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	l := openReady(t, Config{Dir: dir})
	fill(t, l, 30, 200)
	l.Close()
	path := datadir.ToBackendFileName(filepath.Join(dir, currentDir))
	file, err := os.ReadFile(path)
	must(err)
	for page := range slices.Chunk(file, os.Getpagesize()) {
		if binary.NativeEndian.Uint16(page[8:]) == 1 { // a branch, whose first child's id is at byte 24
			copy(page[24:], page[:8])
		}
	}
	must(os.WriteFile(path, file, 0o600))
	if err := BackupStopped(dir, io.Discard); !errors.Is(err, ErrDamaged) {
		t.Errorf("got %v", err)
	}
}

func TestRotUnderARunningNodeIsNeverServed(t *testing.T) {
	t.Parallel()
	rotten := func(t *testing.T, part func(heads map[string]Head) []byte) *Ledger {
		l := openReady(t, Config{Dir: t.TempDir()})
		good := part(fill(t, l, 30, 1)) // bbolt keeps a smaller bucket in memory, out of reach of rot
		l.runningMember().etcd.Server().Backend().ForceCommit()
		_, err := l.Append(t.Context(), "other", Head{}, nil) // and etcd keeps the last writes
		must(err)
		l.runningMember().etcd.Server().Backend().ForceCommit()
		db, err := os.OpenFile(datadir.ToBackendFileName(l.disk.path(currentDir)), os.O_RDWR, 0)
		must(err)
		data, _ := os.ReadFile(db.Name())
		for at := bytes.Index(data, good); at >= 0; at = bytes.Index(data, good) {
			data[at] ^= 1
			_, err = db.WriteAt(data[at:at+1], int64(at))
			must(err)
		}
		must(db.Close())
		return l
	}
	entry := func(map[string]Head) []byte { return []byte("entry 0") }
	for name, test := range map[string]func(t *testing.T) (*Ledger, error){
		"read": func(t *testing.T) (*Ledger, error) {
			l := rotten(t, entry)
			_, err := l.Read(t.Context(), "s0", 1, 0)
			return l, err
		},
		"scrub": func(t *testing.T) (*Ledger, error) {
			l := rotten(t, entry)
			return l, l.runningMember().walk(func(string, Entry) error { return nil })
		},
		"a head that nobody reads": func(t *testing.T) (*Ledger, error) {
			return rotten(t, func(heads map[string]Head) []byte { return heads["s0"].encode() }), ErrDamaged
		},
	} {
		t.Run(name, func(t *testing.T) {
			l, err := test(t)
			if !errors.Is(err, ErrDamaged) {
				t.Fatalf("got %v", err)
			}
			eventually(t, "the node to stop trusting its disk", func() bool { return strings.Contains(l.Status().Reason, "disks is lost") })
		})
	}
}

// Any first part of the revisions is a ledger whose chains hold, so only its end shows that a walk was cut short.
func TestARottenKeyDoesNotCutAWalkShort(t *testing.T) {
	t.Parallel()
	l := openReady(t, Config{Dir: t.TempDir()})
	fill(t, l, 30, 200)
	l.runningMember().etcd.Server().Backend().ForceCommit()
	l.runningMember().etcd.Server().Backend().ConcurrentReadTx().RUnlock() // so that etcd's cache has no later rows
	db, err := os.OpenFile(datadir.ToBackendFileName(l.disk.path(currentDir)), os.O_RDWR, 0)
	must(err)
	defer db.Close()
	data, _ := os.ReadFile(db.Name())
	row := append(binary.BigEndian.AppendUint64(nil, 14), "_\x00\x00\x00\x00\x00\x00\x00\x00\n"...)
	for at := bytes.Index(data, row); at >= 0; at = bytes.Index(data, row) {
		data[at+4] ^= 1
		_, err = db.WriteAt(data[at+4:at+5], int64(at+4))
		must(err)
	}
	if err := l.runningMember().walk(func(string, Entry) error { return nil }); !errors.Is(err, ErrDamaged) {
		t.Errorf("got %v", err)
	}
}

func TestSpoiltBackupsAreRefused(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	l := openReady(t, Config{Dir: dir})
	want := fill(t, l, 6, 1)
	var backup bytes.Buffer
	if BackupStopped(dir, &backup) == nil {
		t.Error("read the disk of a running node")
	}
	l.Close()
	must(BackupStopped(dir, &backup))
	if Restore(dir, bytes.NewReader(backup.Bytes())) == nil {
		t.Error("restored over a ledger")
	}
	fresh := t.TempDir()
	for line := range strings.Lines(backup.String()) {
		for _, instead := range []string{"", line + line, line[:len(line)/2], strings.Replace(strings.Replace(line, `"data":"Z`, `"data":"Y`, 1), `"total":6`, `"total":5`, 1)} {
			if err := Restore(fresh, strings.NewReader(strings.Replace(backup.String(), line, instead, 1))); !errors.Is(err, ErrDamaged) {
				t.Fatalf("with %q for %q: %v", instead, line, err)
			}
		}
	}
	must(Restore(fresh, &backup))
	streams, _, err := openReady(t, Config{Dir: fresh}).Streams(t.Context(), 0)
	if err != nil || len(streams) != len(want) || streams[0].Head != want["s0"] {
		t.Errorf("restored %v, %v", streams, err)
	}
}

// etcd's read cache outlives a commit, and then shows the last writes twice.
func TestAHealthyNodeIsNotCalledDamaged(t *testing.T) {
	t.Parallel()
	l := openReady(t, Config{Dir: t.TempDir()})
	fill(t, l, 30, 1)
	_, err := l.Head(t.Context(), "s0")
	must(err)
	l.runningMember().etcd.Server().Backend().ForceCommit()
	entries := 0
	if err := l.runningMember().walk(func(string, Entry) error { entries++; return nil }); err != nil || entries != 31 {
		t.Errorf("walked %d entries, %v", entries, err)
	}

	etcd := l.runningMember().etcd.Server()
	_, err = etcd.Compact(t.Context(), &pb.CompactionRequest{Revision: etcd.KV().Rev() - 1, Physical: true})
	must(err)
	if err := l.runningMember().walk(func(string, Entry) error { entries--; return nil }); err != nil || entries != 0 {
		t.Errorf("%d entries fewer after compaction, %v", entries, err)
	}
}
