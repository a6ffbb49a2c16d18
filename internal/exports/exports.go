// Package exports keeps a mark beside each model that a script has exported, for just as long as its steps are in doubt.
// The library's doubtful_exports.py lists them in the run's folder.
package exports

import (
	"cmp"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"time"

	"google.golang.org/protobuf/encoding/protojson"

	"github.com/replayaudit/replayaudit/internal/pb"
	"github.com/replayaudit/replayaudit/internal/storage"
)

const (
	// MarkName is the name of a folder's mark, and ends that of a file's.
	MarkName = "IN-DOUBT.txt"
	// keepMissing is how long an entry outlasts its export, which the job may be about to list under a new name.
	keepMissing = time.Hour
	mostRounds  = 8
)

// Export is a file or a folder of weights, and how it stands.
type Export struct {
	Path    string `json:"path"`
	Attempt uint32 `json:"attempt"`
	Step    uint32 `json:"step"`
	// Doubt is why it is marked, or "".
	Doubt string `json:"doubt"`
}

// entry knows an export by the size and time of one file of its weights, which a renaming keeps. An old one has no File.
type entry struct {
	Mark      string          `json:"mark"`
	Lineage   json.RawMessage `json:"lineage"`
	File      string          `json:"file"`
	Size      int64           `json:"size"`
	WrittenNs int64           `json:"written_ns"`
	// Above has the inodes of the folders above it, from its parent up to its storage's top.
	Above []uint64 `json:"above"`
}

func listingOf(folder string) string { return filepath.Join(folder, "exports", "in-doubt") }

// Add lists out among a run's exports. file is in the draft beside it, which is about to get that name.
func Add(folder, out, file string, lineage json.RawMessage) error {
	info, err := os.Stat(file)
	if err != nil {
		return err
	}
	e := entry{filepath.Join(out, MarkName), lineage, info.Name(), info.Size(), info.ModTime().UnixNano(), inodesAbove(out)}
	var earlier entry // It may have been renamed, to make way for this one.
	if data, err := storage.ReadFile(e.placeIn(folder)); err == nil && json.Unmarshal(data, &earlier) == nil {
		if path, isSame := earlier.find(); isSame && path != earlier.path() {
			earlier.Mark = earlier.markOf(path)
			if err := earlier.list(folder); err != nil {
				return err
			}
		}
	}
	return e.list(folder)
}

func (e entry) placeIn(folder string) string {
	return filepath.Join(listingOf(folder), fmt.Sprintf("%x", sha256.Sum256([]byte(e.Mark))))
}

func (e entry) list(folder string) error {
	data, err := json.Marshal(e)
	if err = cmp.Or(err, storage.MkdirAll(listingOf(folder))); err != nil {
		return err
	}
	listed := e.placeIn(folder)
	return storage.Replace(listed, listed+".tmp", data)
}

// Settle makes the marks of a run's exports match their doubts: all, or those of the entry with one name. doubtOf returns ""
// for a state in no doubt. An export whose state cannot be told keeps what it has, and gives an error.
func Settle(folder, only string, doubtOf func(*pb.Lineage) (string, error)) (all []Export, err error) {
	listing := listingOf(folder)
	names := []string{only}
	if only == "" {
		var entries []fs.DirEntry
		entries, err = storage.List(listing)
		names = nil
		for _, each := range entries {
			names = append(names, each.Name())
		}
	}
	var unanswered error
	for _, name := range names {
		export, failure := settle(folder, filepath.Join(listing, name), func(l *pb.Lineage) (doubt string, _ error) {
			if l.Grade == pb.Grade_tainted {
				return "they are tainted", nil
			} else if unanswered == nil { // One wait for a silent service is enough.
				doubt, unanswered = doubtOf(l)
			}
			return doubt, unanswered
		})
		if err = cmp.Or(err, failure); export != nil {
			all = append(all, *export)
		}
	}
	slices.SortFunc(all, func(a, b Export) int {
		return cmp.Or(cmp.Compare(b.Attempt, a.Attempt), cmp.Compare(b.Step, a.Step), cmp.Compare(a.Path, b.Path))
	})
	return all, err
}

// settle looks again after each change, since the doubt or the export may have changed meanwhile. So of several
// processes, the last to touch a mark leaves it right.
func settle(folder, listed string, doubtOf func(*pb.Lineage) (string, error)) (*Export, error) {
	for range mostRounds {
		e, lineage := entry{}, &pb.Lineage{}
		data, err := storage.ReadFile(listed)
		if errors.Is(err, fs.ErrNotExist) || strings.HasSuffix(listed, ".tmp") {
			return nil, nil
		}
		err = cmp.Or(err, json.Unmarshal(data, &e))
		if err = cmp.Or(err, protojson.UnmarshalOptions{DiscardUnknown: true}.Unmarshal(e.Lineage, lineage)); err != nil {
			return nil, fmt.Errorf("%s cannot be read, so its export may lack a mark: %w", listed, err)
		}
		if !strings.HasSuffix(e.Mark, MarkName) {
			return nil, nil
		}
		path, isSame := e.find()
		if path == "" && e.wasDeleted() {
			e.forget(listed)
			return nil, nil
		}
		doubt, err := doubtOf(lineage)
		if err != nil || path == "" && doubt == "" {
			return nil, err
		} else if path == "" {
			return &Export{e.path(), lineage.Attempt, lineage.Step, doubt}, fmt.Errorf("%s is in doubt, and may lack its mark, since this machine does not see its storage", e.path())
		}
		if now, _ := storage.ReadFile(listed); string(now) != string(data) {
			continue
		}
		mark, export := e.markOf(path), &Export{path, lineage.Attempt, lineage.Step, doubt}
		if mark != e.Mark && isMissing(e.path()) {
			defer storage.Remove(e.Mark)
		}
		text := fmt.Sprintf("These weights, of step %d, may be wrong: %s.\nSee: replayaudit exports %s\n", lineage.Step, doubt, folder)
		switch had, unread := storage.ReadFile(mark); {
		case doubt != "" && string(had) != text:
			err = storage.WriteFile(mark, []byte(text))
		case doubt == "" && isSame && !errors.Is(unread, fs.ErrNotExist):
			err = storage.Remove(mark)
		case doubt == "" && !isSame:
			return nil, nil // Something else has been saved there, and any mark may be about that.
		default:
			return export, nil
		}
		if err != nil {
			return export, err
		}
	}
	return nil, fmt.Errorf("the export of %s keeps changing; try again", listed)
}

func (e entry) isFolder() bool { return filepath.Base(e.Mark) == MarkName }

func (e entry) path() string {
	return strings.TrimSuffix(strings.TrimSuffix(e.Mark, "."+MarkName), "/"+MarkName)
}

func (e entry) markOf(path string) string {
	if e.isFolder() {
		return filepath.Join(path, MarkName)
	}
	return path + "." + MarkName
}

// find returns where the export is: at its listed place, or else under another name beside that. Failing that, whatever
// lies at its place may be it, touched. With nothing there it returns "".
func (e entry) find() (path string, isSame bool) {
	if path = e.path(); e.File == "" || e.isAt(path) {
		return path, true
	}
	beside, _ := storage.List(filepath.Dir(path))
	for _, each := range beside {
		if other := filepath.Join(filepath.Dir(path), each.Name()); each.Type()&fs.ModeSymlink == 0 && e.isAt(other) {
			return other, true
		}
	}
	if isMissing(path) {
		return "", false
	}
	return path, false
}

func (e entry) isAt(path string) bool {
	if e.isFolder() {
		path = filepath.Join(path, e.File)
	}
	info, err := os.Stat(path)
	return err == nil && info.Size() == e.Size && info.ModTime().UnixNano() == e.WrittenNs
}

// wasDeleted is for a missing export. It reports whether its storage is here, and not just that storage's mount point.
// An older entry has no inodes, so its folder must do.
func (e entry) wasDeleted() bool {
	folder := e.path()
	for _, inode := range e.Above {
		folder = filepath.Dir(folder)
		if info, err := os.Stat(folder); err == nil && info.Sys().(*syscall.Stat_t).Ino == inode {
			return true
		}
	}
	return len(e.Above) == 0 && !isMissing(filepath.Dir(folder))
}

func inodesAbove(path string) (inodes []uint64) {
	for device := uint64(0); path != filepath.Dir(path); path = filepath.Dir(path) {
		var folder syscall.Stat_t
		if syscall.Stat(filepath.Dir(path), &folder) != nil || len(inodes) > 0 && folder.Dev != device {
			break
		}
		inodes, device = append(inodes, folder.Ino), folder.Dev
	}
	return inodes
}

// forget drops the entry and the mark of an export that was deleted.
func (e entry) forget(listed string) {
	if info, err := os.Stat(listed); err == nil && time.Since(info.ModTime()) > keepMissing && e.isFolderAsItWas() {
		_, _ = storage.Remove(e.Mark), storage.Remove(listed)
	}
}

// isFolderAsItWas is false if another folder has taken the name of the export's own, which may then come back.
func (e entry) isFolderAsItWas() bool {
	now := inodesAbove(e.path())
	return len(now) == 0 || len(e.Above) == 0 || now[0] == e.Above[0]
}

func isMissing(path string) bool {
	_, err := os.Stat(path)
	return errors.Is(err, fs.ErrNotExist)
}
