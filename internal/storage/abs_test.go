package storage

import (
	"errors"
	"os"
	"testing"
)

func TestDotsLeadWhereTheyDoForEveryOtherProgram(t *testing.T) {
	root, _ := Abs(t.TempDir() + "/..")
	if err := errors.Join(os.MkdirAll(root+"/scratch/code", 0o700), os.Symlink(root+"/scratch/code", root+"/code")); err != nil {
		t.Fatal(err)
	}
	t.Chdir(root + "/code")
	for path, want := range map[string]string{"../out": "/scratch/out", "..": "/scratch", root + "/code/../a/b": "/scratch/a/b", "..a": "/code/..a"} {
		if got, err := Abs(path); got != root+want {
			t.Errorf("%s: %s, %v", path, got, err)
		}
	}
}
