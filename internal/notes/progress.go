package notes

import (
	"fmt"
	"path/filepath"
	"strings"

	"github.com/replayaudit/replayaudit/internal/storage"
)

const maxProgressBytes = 64

// Progress is what a supervised job says of itself, in record/progress.py. It bears on no checkpoint's grade.
type Progress struct {
	// Attempt and Step are those of its last finished step.
	Attempt, Step uint32
	// RescueBeats is 0, or else counts up while it writes a rescue checkpoint.
	RescueBeats uint32
	// HasExited says that its first rank has come to the end of its script, with no exception.
	HasExited bool
}

// ReadProgress returns zero if there is no note that can be read.
func ReadProgress(folder string) (p Progress) {
	if folder == "" {
		return p
	}
	data, _ := storage.ReadRange(filepath.Join(folder, "progress"), 0, maxProgressBytes)
	if _, err := fmt.Sscan(string(data), &p.Attempt, &p.Step, &p.RescueBeats); err != nil {
		return Progress{}
	}
	p.HasExited = strings.HasSuffix(strings.TrimSpace(string(data)), " exited")
	return p
}

// CountLaunches returns how many starts of a run its folder shows.
func CountLaunches(folder string) (n int) {
	if folder == "" {
		return 0
	}
	files, _ := storage.List(filepath.Join(folder, "launches"))
	for _, each := range files {
		if strings.HasSuffix(each.Name(), ".chips") {
			n++
		}
	}
	return n
}
