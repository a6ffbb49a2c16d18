package notes

import (
	"bytes"
	"encoding/hex"
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/replayaudit/replayaudit/internal/api"
	"github.com/replayaudit/replayaudit/internal/pb"
)

func TestAFolderWithAChangedNoteOfAnOriginCannotBeFollowed(t *testing.T) {
	folder := t.TempDir()
	path := filepath.Join(folder, "origins", "a97a549667b9821ce747c3dc10f513be.origin") // A worker wrote this one.
	sound, err := hex.DecodeString("0a05736f756e64120210011a021001")
	must(t, err)
	must(t, os.Mkdir(filepath.Dir(path), 0o700))
	must(t, os.WriteFile(filepath.Join(folder, "key"), []byte("k"), 0o600))
	for _, data := range [][]byte{sound, bytes.ReplaceAll(sound, []byte("sound"), []byte("wrong"))} {
		must(t, os.WriteFile(path, data, 0o600))
		if (Read(folder, "6b") != nil) != bytes.Equal(data, sound) {
			t.Errorf("it is misjudged with the note %q", data)
		}
	}
}

func TestALaterAttemptHidesNoMissOfItsTraining(t *testing.T) {
	folder := t.TempDir()
	note := func(name, text string) {
		path := filepath.Join(folder, name)
		if err := errors.Join(os.MkdirAll(filepath.Dir(path), 0o700), os.WriteFile(path, []byte(text), 0o600)); err != nil {
			t.Fatal(err)
		}
	}
	lacks := func(ancestors ...*pb.Point) bool {
		return Read(folder, "6b").Loss(&api.Held{}, &pb.Lineage{Attempt: 3, Step: 80, Ancestors: ancestors}) != nil
	}
	note("key", "k")
	note("launches/newest", "3 1")
	note("attempts/2.marks-1-at-45", "")
	if !lacks(&pb.Point{Attempt: 1, Step: 40}) || lacks() {
		t.Error("a miss must count for its own training, and for no later one")
	}
	if note("attempts/2.shared", "a former service"); lacks(&pb.Point{Attempt: 1, Step: 40}) {
		t.Error("a former service's halt is held against this one")
	}
}
