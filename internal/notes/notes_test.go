package notes

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/replayaudit/replayaudit/internal/pb"
)

// readWith reads a folder that has an origin under many names.
func readWith(t *testing.T, l *pb.Lineage, count int, name string) *Folder {
	folder := t.TempDir()
	data, err := proto.Marshal(&pb.Origin{At: &pb.Point{Attempt: 1, Step: 1}, Lineage: l})
	must(t, err)
	must(t, os.WriteFile(filepath.Join(folder, "key"), []byte("k"), 0o600))
	must(t, os.WriteFile(filepath.Join(folder, "file"), data, 0o600))
	must(t, os.Mkdir(filepath.Join(folder, filepath.Dir(name)), 0o700))
	for i := range count {
		must(t, os.Link(filepath.Join(folder, "file"), filepath.Join(folder, fmt.Sprintf(name, i))))
	}
	return Read(folder, "6b")
}

func TestAFolderTakesLittleMemoryWhateverAHostPutsInIt(t *testing.T) {
	const origin = "origins/%d.origin"
	large := &pb.Lineage{Convicted: slices.Repeat([]string{"serial"}, 8000)}
	if f := readWith(t, large, 1, origin); f == nil || proto.Size(f.origins[0]) > 100 {
		t.Error("a large origin is refused, or kept whole")
	}
	if readWith(t, &pb.Lineage{}, 1024, origin) == nil {
		t.Error("a folder is refused with as many origins as a ledger takes")
	}
	for what, f := range map[string]*Folder{
		"too many ancestors": readWith(t, &pb.Lineage{Ancestors: slices.Repeat([]*pb.Point{{}}, 32000)}, 1, origin),
		"too many origins":   readWith(t, &pb.Lineage{}, 1025, origin),
		"too many bytes":     readWith(t, large, 100, origin),
		"too many notes":     readWith(t, &pb.Lineage{}, 8193, "doubtful/1-1-%d"),
	} {
		if f != nil {
			t.Errorf("a folder is kept with %s", what)
		}
	}
}

// must is fixture.Must, which this package cannot import.
func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func TestAFolderHasBeenOnlyItsPresentAndFormerRuns(t *testing.T) {
	folder, id := t.TempDir(), "@"+strings.Repeat("1", 23)
	if err := errors.Join(os.WriteFile(folder+"/run.json", []byte(`{"run": "renamed`+id+`2"}`), 0o600),
		os.Mkdir(folder+"/former-runs", 0o700), os.WriteFile(folder+"/former-runs/3", []byte("first"+id+"1"), 0o600)); err != nil {
		t.Fatal(err)
	}
	for run, want := range map[string]bool{"renamed" + id + "2": true, "first" + id + "1": true, "first" + id + "0": false, "without-an-id": true} {
		if got, err := HasBeen(folder, run); got != want || err != nil {
			t.Errorf("%s: %v, %v", run, got, err)
		}
	}
}

func TestADamagedNoteOfAFormerRunIsReplacedByItsCheckedCopy(t *testing.T) {
	folder, first := t.TempDir(), "first@"+strings.Repeat("1", 24)
	both := []byte(first + "\x00/old/path")
	sum := digestOf(both)
	must(t, errors.Join(os.WriteFile(folder+"/run.json", []byte(`{"run": "moved"}`), 0o600), os.Mkdir(folder+"/former-runs", 0o700)))
	for plain, checked := range map[string][]byte{first + "~": append(sum[:], both...), first: append(sum[:], both[1:]...)} {
		must(t, errors.Join(os.WriteFile(folder+"/former-runs/3", []byte(plain), 0o600), os.WriteFile(folder+"/former-runs/3.checked", checked, 0o600)))
		if was, err := HasBeen(folder, first); !was || err != nil {
			t.Errorf("with %q: %v, %v", plain, was, err)
		}
	}
}
