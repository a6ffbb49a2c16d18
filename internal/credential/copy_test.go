package credential

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"
)

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// newKey returns a credential of node-n0.
func newKey(t *testing.T) *Credential {
	authority, err := OpenAuthority(t.TempDir())
	must(t, err)
	dir, err := authority.Issue(Identity{Node, "n0"}, 24*time.Hour)
	must(t, err)
	key, err := Load(dir)
	must(t, err)
	return key
}

func TestAnOldOrDamagedCopyShutsOutNoGoodNode(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		node, stolen, kept, file := newKey(t), newKey(t), newKey(t), filepath.Join(t.TempDir(), "revoked.json")
		list := map[string]string{"node-n0": kept.Fingerprint()}
		must(t, writeCopy(file, list))
		time.Sleep(time.Hour)
		later := newKey(t)
		must(t, node.KeepRevocationsIn(file))
		if !node.isRevoked(stolen.pair.Leaf) || node.isRevoked(kept.pair.Leaf) || node.isRevoked(later.pair.Leaf) {
			t.Error("the copy must refuse the stolen key, and only that")
		}
		if must(t, node.SetRevoked(list)); !node.isRevoked(later.pair.Leaf) {
			t.Error("the ledger's list does not refuse a key that nobody has kept")
		}

		data, err := os.ReadFile(file)
		must(t, err)
		must(t, os.WriteFile(file, bytes.Replace(data, []byte(kept.Fingerprint()), []byte("00"), 1), 0o600))
		if node.KeepRevocationsIn(file) == nil || node.isRevoked(kept.pair.Leaf) {
			t.Error("a damaged copy is believed")
		}
	})
}
