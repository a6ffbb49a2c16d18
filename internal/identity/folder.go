package identity

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"

	"connectrpc.com/connect"

	"github.com/replayaudit/replayaudit/internal/api"
)

// LabelFile, in a run's folder, says which run the folder belongs to. It is no secret.
const LabelFile = "run.json"

// Label is what that file holds.
type Label struct {
	Run    string `json:"run"`
	Folder string `json:"folder"`
}

// ReadLabel returns the full name of the run that a folder belongs to.
func ReadLabel(folder string) (run string, err error) {
	// Any host can choose the path, so it may be a pipe, or endless.
	file, err := os.OpenFile(filepath.Join(folder, LabelFile), os.O_RDONLY|syscall.O_NONBLOCK, 0)
	if err != nil {
		return "", err
	}
	defer file.Close()
	var label Label
	if json.NewDecoder(io.LimitReader(file, 8*maxFolderBytes)).Decode(&label) != nil || CheckRun(label.Run) != nil {
		return "", fmt.Errorf("%s is damaged; the job writes it again when it starts", file.Name())
	}
	return label.Run, nil
}

// Sighting is what one machine sees of a run's folder. The zero value means that it cannot tell.
type Sighting struct {
	// Run is the run that the folder belongs to now.
	Run string
	// Missing says that the folder's parent is here, and the folder is not.
	Missing bool
}

// Look looks at a run's folder.
func Look(folder string) Sighting {
	if !filepath.IsAbs(folder) {
		return Sighting{}
	}
	if _, err := os.Stat(folder); !errors.Is(err, fs.ErrNotExist) {
		run, _ := ReadLabel(folder)
		return Sighting{Run: run}
	}
	_, err := os.Stat(filepath.Dir(folder))
	return Sighting{Missing: err == nil}
}

// Choose returns those of the runs with one name that the name may mean, and those that have given
// way to another because their folder was deleted. Unless exactly one is meant, refuse to guess.
//
// Any host can begin a run under any name. So a run on the word of one host, which can have no
// checkpoint to resume from, never makes the name of a confirmed run ambiguous.
func Choose(namesakes []*api.Namesake, look func(folder string) Sighting) (meant, replaced []*api.Namesake) {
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
	// A missing folder may be on storage that is not mounted here, unless a namesake's is beside it.
	for _, n := range missing {
		if seenIn[filepath.Dir(n.Folder)] {
			replaced = append(replaced, n)
		} else {
			meant = append(meant, n)
		}
	}
	return meant, replaced
}

// Ambiguous is the refusal of a name that may mean any of these runs. It carries them as details,
// since the caller may see folders that the node cannot.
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
