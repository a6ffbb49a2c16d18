package outbox

import (
	"cmp"
	"fmt"
	"regexp"
	"slices"

	"github.com/replayaudit/replayaudit/internal/checkpoint"
	"github.com/replayaudit/replayaudit/internal/pb"
)

var saveName = regexp.MustCompile(`^attempt-(\d+)-step-([1-9]\d*)$`)

// Save is a checkpoint that its job has written, read back and reported. It may have no certificate.
type Save struct {
	Path    string
	Lineage *pb.Lineage
}

// NewestSave returns the run's last checkpoint after step 0 whose files are there, if that is of its present training.
// Otherwise it returns nil. It skips those that the newest start passed over, perhaps for what only the ledger knows.
// It also returns nil if a store fails.
func NewestSave(folder string) *Save {
	names, _ := list(folder, "saves")
	names = slices.DeleteFunc(names, func(name string) bool { return !saveName.MatchString(name) })
	slices.SortFunc(names, func(a, b string) int { return slices.CompareFunc(numbersIn(b), numbersIn(a), compareNumbers) })
	start, resumed, unread := newestLaunch(folder)
	failed, unlisted := list(folder, "failed-saves")
	if cmp.Or(unread, ofStore(unlisted)) != nil {
		return nil
	}
	for _, name := range names {
		text, unread := read(folder, "saves", name)
		path := string(text)
		l, err := checkpoint.Inspect(path)
		if cmp.Or(ofStore(unread), ofStore(err)) != nil {
			return nil
		}
		if err != nil || name != checkpoint.Name(l) || slices.Contains(failed, name) {
			continue
		}
		if start.Attempt > l.Attempt && resumed != nil && (resumed.Attempt != l.Attempt || resumed.Step != l.Step) {
			continue
		}
		began := cmp.Or(l.FirstAttempt, append(l.Ancestors, &pb.Point{Attempt: l.Attempt})[0].Attempt)
		if start.Attempt > l.Attempt && start.TrainingBegan != began {
			return nil
		}
		return &Save{path, l}
	}
	return nil
}

// HasUnreadSave reports whether the run's newest start has left a complete save that it never read back. The next start
// may have that certified. python/replayaudit/torch/checkpoint/unread.py writes these notes.
func HasUnreadSave(folder string) bool {
	names, _ := list(folder, "unread")
	return slices.ContainsFunc(names, func(name string) bool {
		var attempt uint32
		_, err := fmt.Sscanf(name, "attempt-%d-", &attempt)
		return err == nil && attempt >= newestStart(folder).Attempt && exists(folder, "unread", name, "files")
	})
}

func numbersIn(name string) []string { return saveName.FindStringSubmatch(name)[1:] }

func compareNumbers(a, b string) int { return cmp.Or(len(a)-len(b), cmp.Compare(a, b)) }
