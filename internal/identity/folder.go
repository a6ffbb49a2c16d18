package identity

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"connectrpc.com/connect"

	"github.com/replayaudit/replayaudit/internal/api"
	"github.com/replayaudit/replayaudit/internal/storage"
)

// LabelFile, in a run's folder, says which run the folder belongs to. It is no secret.
const LabelFile = "run.json"

// TrainingFile, in a run's folder, holds the number of the newest attempt that began to train.
const TrainingFile = "training"

// ErrDamaged says that one of those two files was read, and makes no sense.
var ErrDamaged = errors.New("is damaged; the job writes it again when it starts")

// DefaultFolder is the name of a run's folder in its framework's output folder.
const DefaultFolder = "replayaudit"

// AuditFolder returns the audit's own folder, if folder is a framework's output folder that holds one, readable or not.
// Otherwise it returns folder.
func AuditFolder(folder string) string {
	inside := filepath.Join(folder, DefaultFolder)
	_, err := os.Stat(filepath.Join(inside, LabelFile))
	if err == nil || !errors.Is(err, fs.ErrNotExist) && isFolder(inside) {
		return inside + "/"
	}
	return folder
}

func isFolder(path string) bool {
	info, err := os.Stat(path)
	return err == nil && info.IsDir()
}

// Label is what LabelFile holds.
type Label struct {
	Run    string `json:"run"`
	Folder string `json:"folder"`
}

// ReadLabel reads the label in a run's folder.
func ReadLabel(folder string) (Label, error) {
	name := filepath.Join(folder, LabelFile)
	data, err := storage.ReadRange(name, 0, 8*maxFolderBytes)
	if err != nil && !errors.Is(err, storage.ErrNoFile) {
		return Label{}, err
	}
	var label Label
	if json.NewDecoder(bytes.NewReader(data)).Decode(&label) != nil || CheckRun(label.Run) != nil {
		return Label{}, fmt.Errorf("%s %w", name, ErrDamaged)
	}
	return label, nil
}

// readTraining returns the newest attempt that began to train in a folder, and when; or 0.
func readTraining(folder string) (attempt uint32, since time.Time, err error) {
	name := filepath.Join(folder, TrainingFile)
	var text []byte
	file, info, err := storage.Open(name)
	if err == nil {
		defer file.Close()
		text, err = io.ReadAll(io.LimitReader(file, 16))
	}
	if errors.Is(err, fs.ErrNotExist) {
		return 0, since, nil
	} else if err != nil && !errors.Is(err, storage.ErrNoFile) {
		return 0, since, err
	}
	if _, err := fmt.Sscan(string(text), &attempt); err != nil {
		return 0, since, fmt.Errorf("%s %w", name, ErrDamaged)
	}
	return attempt, info.ModTime(), nil
}

// FolderState is what one machine sees of a run's folder. The zero value means that it cannot tell.
type FolderState struct {
	// Run is the run that the folder belongs to now.
	Run string
	// Missing says that the folder's parent is here, and the folder is not.
	Missing bool
	// Attempt is the newest that began to train there, if any, and Since is when.
	Attempt uint32
	Since   time.Time
	// Unread says why those two are not known.
	Unread error
}

// Look returns the state of a run's folder, as seen from this machine.
func Look(folder string) FolderState {
	if !filepath.IsAbs(folder) {
		return FolderState{}
	}
	label, err := ReadLabel(folder)
	if errors.Is(err, fs.ErrNotExist) {
		if _, err = os.Stat(folder); errors.Is(err, fs.ErrNotExist) {
			_, err = os.Stat(filepath.Dir(folder))
			return FolderState{Missing: err == nil}
		}
	}
	attempt, since, unread := readTraining(folder)
	return FolderState{Run: label.Run, Attempt: attempt, Since: since, Unread: unread}
}

// Choose works out which of several runs with the same name the bare name refers to, using look to examine
// their folders. meant are the candidates; unless there is exactly one, the caller must refuse to guess.
// replaced are the runs whose folder was deleted or now belongs to another.
//
// Any host can start a run under any name. So a run that only one host backs never makes the name of a
// confirmed run ambiguous.
func Choose(namesakes []*api.Namesake, look func(folder string) FolderState) (meant, replaced []*api.Namesake) {
	pool := slices.DeleteFunc(slices.Clone(namesakes), func(n *api.Namesake) bool { return !n.Confirmed })
	if len(pool) == 0 {
		pool = namesakes
	}
	var missing []*api.Namesake
	seenIn := map[string]bool{} // the parents of the folders that are here
	for _, n := range pool {
		seen := look(n.Folder)
		owner := n
		if i := slices.IndexFunc(namesakes, func(other *api.Namesake) bool { return other.Run == seen.Run }); i >= 0 {
			seenIn[filepath.Dir(n.Folder)] = true
			// A job that is upgraded keeps its folder, and its old checkpoints count until it has new ones.
			if HasID(n.Run) || namesakes[i].Confirmed {
				owner = namesakes[i]
			}
		}
		if owner != n {
			replaced = append(replaced, n)
		}
		if seen.Missing {
			missing = append(missing, n)
		} else if !slices.Contains(meant, owner) {
			meant = append(meant, owner)
		}
	}
	// A missing folder may just be on storage that is not mounted here. It counts as deleted only if a
	// namesake's folder is visible in the same parent.
	for _, n := range missing {
		if seenIn[filepath.Dir(n.Folder)] {
			replaced = append(replaced, n)
		} else {
			meant = append(meant, n)
		}
	}
	return meant, replaced
}

// Ambiguous returns the API error for a name that could refer to any of these runs. The error carries them as
// details, since the caller may be able to see folders that the node cannot.
func Ambiguous(runs []*api.Namesake) error {
	const maxListed, maxDetails = 16, 256
	var list strings.Builder
	for _, n := range runs[:min(len(runs), maxListed)] {
		fmt.Fprintf(&list, "\n  %s in %q", Exact(n.Run), n.Folder)
	}
	err := connect.NewError(connect.CodeFailedPrecondition,
		fmt.Errorf("%d runs are named %q; give the full name or the folder of the one that you mean:%s", len(runs), Name(runs[0].Run), &list))
	if len(runs) <= maxDetails { // A part of the list could make the wrong one look like the only one.
		for _, n := range runs {
			detail, _ := connect.NewErrorDetail(n) // It fails only on text that is not UTF-8.
			err.AddDetail(detail)
		}
	}
	return err
}
