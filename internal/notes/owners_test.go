package notes

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
)

func TestOnlyANoteThatNamesExactlyOneChipHasAnOwner(t *testing.T) {
	chip := strings.Repeat("ab", 16)
	for name, isOwned := range map[string]bool{
		"1-0-1-open-of-" + chip:                 true,
		"1-0-1-open-of-" + chip + "-open-again": true,
		"1-0-1":                                 false,
		"1-0-1-open-again":                      false,
		"1-0-1-of-" + chip:                      false,
		"1-0-1-open-of-" + chip + "-of-" + chip: false,
		"1-0-1-open-7-of-" + chip:               false,
		"1-0-1-at-1-5-open-of-" + chip:          false,
	} {
		folder := t.TempDir()
		if err := os.MkdirAll(filepath.Join(folder, "doubtful", name), 0o777); err != nil {
			t.Fatal(err)
		}
		doubts, err := Doubts(folder, "doubtful")
		if err != nil || len(doubts) != 1 || (doubts[0].Chip != nil) != isOwned || doubts[0].Reopened != strings.HasSuffix(name, "again") {
			t.Errorf("%s gives %v, %v", name, doubts, err)
		}
	}
}
