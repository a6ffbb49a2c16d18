package agent

import (
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"time"

	"github.com/replayaudit/replayaudit/internal/identity"
	"github.com/replayaudit/replayaudit/internal/notes"
	"github.com/replayaudit/replayaudit/internal/pb"
)

// A run's halts and disputes are only in its ledger, which may be lost, or left behind for another service's. So the
// agents note in the run's folder which ledger that is, and what it has. A starting job can then tell whether it needs
// that ledger. See internal/notes/marks.go.

// notesWait is how long evidence waits for those notes, since shared storage may hang.
const notesWait = 100 * time.Millisecond

// ledgerNotes belongs to one shipper's goroutine.
type ledgerNotes struct {
	written []string
	// writing gives the names that are in the folder, once the write in progress has ended.
	writing chan []string
}

func (n *ledgerNotes) update(run, folder string, feedback *pb.Feedback) {
	if folder == "" || feedback == nil || feedback.Marks == nil {
		return
	}
	names := notes.NamesOfMarks(feedback.Attempt, *feedback.Marks, feedback.NewestMark, feedback.History)
	if feedback.Tainted {
		names = slices.Insert(names, 0, fmt.Sprint("attempts/", feedback.Attempt, ".tainted"))
	}
	if n.isIdle(0) && !slices.Equal(names, n.written) {
		done := make(chan []string, 1)
		n.writing = done
		go func() {
			defer close(done)
			// Without the storage, or the right to write there, another try would not help.
			if err := unlessAbsent(leaveNotes(run, folder, feedback.Attempt, names)); err == nil || errors.Is(err, fs.ErrPermission) {
				done <- names
			}
		}()
		n.isIdle(notesWait)
	}
}

// isIdle waits for the write in progress, if any, and reports whether it has ended.
func (n *ledgerNotes) isIdle(wait time.Duration) bool {
	if n.writing != nil {
		select {
		case n.written = <-n.writing:
			n.writing = nil
		case <-time.After(max(wait, time.Millisecond)):
		}
	}
	return n.writing == nil
}

// leaveNotes writes only in that run's own folder, since a job chose the path, and only for a shared service.
func leaveNotes(run, folder string, attempt uint32, names []string) error {
	if label, err := identity.ReadLabel(folder); err != nil || label.Run != run {
		return err
	}
	return notes.WriteMarks(folder, attempt, names)
}
