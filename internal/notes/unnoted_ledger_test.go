package notes

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/replayaudit/replayaudit/internal/api"
)

func TestARestoreIsNoticedThoughNobodyHasNotedTheRunsLedger(t *testing.T) {
	for _, each := range []struct {
		notes    string
		restored bool
		toDelete string
	}{
		{"1.shared", false, ""},
		{"1.shared", true, "1.shared"},
		{"", true, ""}, // The job had a service of its own.
		{"1.shared 1.marks-0", true, ""},
		{"1.shared 1.ledger-b", true, ""},
		{"1.shared 1.ledger-a", true, "*.ledger-* 1.shared"},
		{"1.shared 1.ledger-a 1.marks-0", true, "*.ledger-*"},
	} {
		folder := t.TempDir()
		attempts := filepath.Join(folder, "attempts")
		if err := os.Mkdir(attempts, 0o700); err != nil {
			t.Fatal(err)
		}
		for name := range strings.FieldsSeq(each.notes) {
			if err := os.WriteFile(filepath.Join(attempts, name), nil, 0o600); err != nil {
				t.Fatal(err)
			}
		}
		marks, err := readMarks(folder, 0)
		if err != nil {
			t.Fatal(err)
		}
		loss, err := marks.Loss(&api.Held{History: "b", MayLack: each.restored}, 1, 1)
		toDelete := ""
		if loss != nil {
			toDelete = strings.ReplaceAll(strings.Join(loss.notes, " "), attempts+"/", "")
		}
		if err != nil || toDelete != each.toDelete {
			t.Errorf("%+v: the notes to delete are %q (%v)", each, toDelete, err)
		}
	}
}
