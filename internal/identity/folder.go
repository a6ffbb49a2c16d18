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
	"syscall"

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
	// Deleted says that the folder is missing from storage that this machine can see.
	Deleted bool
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
	// An empty parent may be a mount point with nothing mounted on it.
	parent, err := os.OpenFile(filepath.Dir(folder), os.O_RDONLY|syscall.O_DIRECTORY, 0)
	if err != nil {
		return Sighting{}
	}
	defer parent.Close()
	_, err = parent.Readdirnames(1)
	return Sighting{Deleted: err == nil}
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
	var deleted []*api.Namesake
	present := false
	for _, n := range pool {
		seen := look(n.Folder)
		owner := n
		if i := slices.IndexFunc(namesakes, func(other *api.Namesake) bool { return other.Run == seen.Run }); i >= 0 {
			// A job that is upgraded keeps its folder, and its old checkpoints count until it has new ones.
			if present = true; HasID(n.Run) || namesakes[i].Confirmed {
				owner = namesakes[i]
			}
		}
		if owner != n {
			replaced = append(replaced, n)
		}
		if seen.Deleted {
			deleted = append(deleted, n)
		} else if !slices.Contains(meant, owner) {
			meant = append(meant, owner)
		}
	}
	if present {
		return meant, append(replaced, deleted...)
	}
	return append(meant, deleted...), replaced
}
