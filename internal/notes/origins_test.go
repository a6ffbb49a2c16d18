package notes

import (
	"bytes"
	"encoding/hex"
	"os"
	"path/filepath"
	"testing"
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
