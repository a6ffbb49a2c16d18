package proof

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/replayaudit/replayaudit/internal/api"
	"github.com/replayaudit/replayaudit/internal/fixture"
	folders "github.com/replayaudit/replayaudit/internal/notes"
	"github.com/replayaudit/replayaudit/internal/pb"
	"github.com/replayaudit/replayaudit/internal/storage"
)

// taken is the file by which a job takes a folder.
const taken = "taken"

// begin starts a proof, and has its job write these files.
func begin(t *testing.T, r *Run, step uint32, files ...string) *Folder {
	f, err := r.Begin(t.Context(), 1, step)
	fixture.Must(t, err)
	for _, file := range files {
		fixture.Must(t, storage.WriteFile(filepath.Join(f.Path, file), nil))
	}
	return f
}

func prove(t *testing.T, r *Run, step uint32) *api.CheckpointStatus {
	f := begin(t, r, step, taken, reported)
	f.End()
	c := &api.CheckpointStatus{Attempt: 1, Step: step, Grade: pb.Grade_clean, Path: f.Path, Available: true}
	r.Checkpoints = slices.Insert(r.Checkpoints, 0, c)
	return c
}

func expectFolders(t *testing.T, r *Run, want ...name) {
	t.Helper()
	if got := r.onDisk(); !slices.Equal(got, want) {
		t.Errorf("the folders are %v, and not %v", got, want)
	}
}

func TestEachProofHasAFolderOfItsOwn(t *testing.T) {
	r := &Run{Folder: t.TempDir()}
	otherNode, slower := begin(t, r, 4), begin(t, r, 4, taken)
	expectFolders(t, r, name{1, 4, 1})
	prove(t, r, 4)
	otherNode.End()
	fixture.Must(t, r.Prune(1))
	expectFolders(t, r, name{1, 4, 1}, name{1, 4, 2})
	slower.End()
	expectFolders(t, r, name{1, 4, 2})
}

func TestALostCopyIsNotCleanAndItsNameIsNotUsedAgain(t *testing.T) {
	r := &Run{Folder: t.TempDir()}
	lost := prove(t, r, 8)
	fixture.Must(t, os.RemoveAll(lost.Path))
	if f := begin(t, r, 8); len(r.Usable()) > 0 || f.Holds(lost) {
		t.Errorf("%s counts for the proof in %s", lost.Path, f.Path)
	}
}

func TestADamagedCopyIsNeitherAStartNorOneOfThoseKept(t *testing.T) {
	r := &Run{Folder: t.TempDir()}
	prove(t, r, 2)
	prove(t, r, 4)
	prove(t, r, 8).Available = false
	fixture.Must(t, r.Prune(1))
	expectFolders(t, r, name{1, 4, 1}, name{1, 8, 1})
	if starts, _ := os.ReadFile(begin(t, r, 9).Lock.Files[0].Name()); string(starts) != "attempt-1-step-4-verified\n" {
		t.Errorf("a proof may begin at %q", starts)
	}
}

func TestPruningSparesTheCopiesOfOtherTraining(t *testing.T) {
	for from, want := range map[*pb.Point][]name{
		nil:                   {{1, 4, 1}, {1, 8, 1}, {2, 9, 1}},
		{Attempt: 1, Step: 2}: {{1, 4, 1}, {1, 8, 1}, {2, 9, 1}},
		{Attempt: 1, Step: 8}: {{1, 8, 1}, {2, 9, 1}},
	} {
		r := &Run{Folder: t.TempDir()}
		prove(t, r, 4)
		prove(t, r, 8)
		f, err := r.Begin(t.Context(), 2, 9)
		fixture.Must(t, errors.Join(err, os.WriteFile(filepath.Join(f.Path, reported), nil, 0o666)))
		f.End()
		c := &api.CheckpointStatus{Attempt: 2, Step: 9, Grade: pb.Grade_clean, Path: f.Path, Available: true, ResumedFrom: from}
		r.Checkpoints = slices.Insert(r.Checkpoints, 0, c)
		fixture.Must(t, r.Prune(2))
		expectFolders(t, r, want...)
	}
}

func TestPruningSparesTheCopyThatAnotherRunBeganFrom(t *testing.T) {
	r := &Run{Folder: t.TempDir()}
	given := prove(t, r, 2)
	prove(t, r, 4)
	prove(t, r, 8)
	fixture.Must(t, os.MkdirAll(filepath.Join(r.Folder, "begun-from", filepath.Base(given.Path)), 0o777))
	fixture.Must(t, r.Prune(1))
	expectFolders(t, r, name{1, 2, 1}, name{1, 8, 1})
}

func TestPruningSparesTheCopyThatTheNextProofBeginsAt(t *testing.T) {
	r := &Run{Folder: t.TempDir()}
	prove(t, r, 2)
	prove(t, r, 4)
	prove(t, r, 8)
	rolledBack := &api.CheckpointStatus{Attempt: 2, Step: 9, Grade: pb.Grade_screened, Available: true, ResumedFrom: &pb.Point{Attempt: 1, Step: 4}}
	lost := &api.CheckpointStatus{Attempt: 3, Step: 1, Grade: pb.Grade_screened}
	r.Checkpoints = slices.Insert(r.Checkpoints, 0, lost, rolledBack)
	fixture.Must(t, r.Prune(1))
	expectFolders(t, r, name{1, 4, 1}, name{1, 8, 1})
}

func TestAKilledCommandsDissentLastsUntilItIsAnswered(t *testing.T) {
	r := &Run{Folder: t.TempDir()}
	killed := func() {
		f := begin(t, r, 4, taken)
		fixture.Must(t, os.WriteFile(filepath.Join(f.Path, dissent), []byte("1-2-1-at-1-3"), 0o666))
		f.Lock.Unlock()
	}
	note := filepath.Join(r.Folder, notes, "1-2-1-at-1-3")
	killed()
	fixture.Must(t, r.Prune(1))
	_, err := os.Stat(note)
	fixture.Must(t, err)

	killed()
	begin(t, r, 4, taken, reported).GiveBack()
	fixture.Must(t, r.Prune(1))
	if _, err := os.Stat(note); err == nil {
		t.Error("an answered dissent is still noted")
	}
}

func TestOnlyItsOwnProofTakesBackTheNoteOfARefutedCheckpoint(t *testing.T) {
	r := &Run{Folder: t.TempDir()}
	later, note := begin(t, r, 6, taken, reported), filepath.Join(r.Folder, refuted, "1-4")
	fixture.Must(t, os.WriteFile(filepath.Join(later.Path, refuted), []byte("1-2\n1-4\n"), 0o666))
	_, err := later.Withdraw()
	later.GiveBack()
	_, missing := os.Stat(note)
	fixture.Must(t, errors.Join(err, missing))

	begin(t, r, 4, taken, reported).GiveBack()
	_, err = later.Withdraw()
	fixture.Must(t, err)
	if _, err := os.Stat(note); err == nil {
		t.Error("the note is still there")
	}
}

func TestWhatTheProofOfAKilledCommandRefutedCountsUntilItIsProved(t *testing.T) {
	r := &Run{Folder: t.TempDir()}
	fixture.Must(t, os.WriteFile(filepath.Join(r.Folder, "key"), []byte("k"), 0o666))
	killed := begin(t, r, 6, taken, reported)
	fixture.Must(t, os.WriteFile(filepath.Join(killed.Path, refuted), []byte("1-2\n1-4\n"), 0o666))
	doubted := func(step uint32) bool {
		_, found, _ := folders.Read(r.Folder, "6b").Against(&pb.Lineage{Attempt: 1, Step: step})
		return found
	}
	if !doubted(2) || !doubted(4) {
		t.Error("another run's service does not hear of it")
	}
	if begin(t, r, 4, taken, reported).GiveBack(); !doubted(2) || doubted(4) {
		t.Error("the proof of step 4 must give back that checkpoint, and no other")
	}
}

func TestAPrunedCopyProvesToOtherRunsWhatItDidBefore(t *testing.T) {
	for _, c := range []struct {
		file  string
		grade pb.Grade
		// proved are the steps, of 2, 4 and 6, that count as proved once the copy of step 4 is gone.
		proved []uint32
	}{
		{"manifest.json", pb.Grade_clean, []uint32{2, 4}},
		{"weights", pb.Grade_clean, []uint32{4}},
		{"manifest.json", pb.Grade_screened, nil},
	} {
		r := &Run{Folder: t.TempDir()}
		old := prove(t, r, 4)
		old.Grade = c.grade
		fixture.Must(t, os.WriteFile(filepath.Join(old.Path, c.file), nil, 0o666))
		fixture.Must(t, os.WriteFile(filepath.Join(r.Folder, "key"), []byte{1}, 0o666))
		f, err := r.Begin(t.Context(), 2, 9)
		fixture.Must(t, err)
		fixture.Must(t, os.WriteFile(filepath.Join(f.Path, reported), nil, 0o666))
		f.End()
		heir := &api.CheckpointStatus{Attempt: 2, Step: 9, Grade: pb.Grade_clean, Path: f.Path, Available: true, ResumedFrom: &pb.Point{Attempt: 1, Step: 4}}
		r.Checkpoints = slices.Insert(r.Checkpoints, 0, heir)
		fixture.Must(t, r.Prune(1))
		expectFolders(t, r, name{2, 9, 1})
		for _, step := range []uint32{2, 4, 6} {
			unproved, _, _ := folders.Read(r.Folder, "01").Against(&pb.Lineage{Attempt: 1, Step: step})
			if unproved == slices.Contains(c.proved, step) {
				t.Errorf("%v: step %d is unproved: %v", c, step, unproved)
			}
		}
	}
}

func TestACopyThatIsDeletedByHandProvesToOtherRunsWhatItDidBefore(t *testing.T) {
	r := &Run{Folder: t.TempDir()}
	fixture.Must(t, os.WriteFile(filepath.Join(r.Folder, "key"), []byte{1}, 0o666))
	f, err := r.Begin(t.Context(), 1, 4)
	fixture.Must(t, err)
	for _, name := range []string{reported, "manifest.json"} {
		fixture.Must(t, os.WriteFile(filepath.Join(f.Path, name), nil, 0o666))
	}
	f.GiveBack()
	f.End()
	fixture.Must(t, os.RemoveAll(f.Path))
	for step, wanted := range map[uint32]bool{2: false, 4: false, 6: true} {
		if unproved, _, _ := folders.Read(r.Folder, "01").Against(&pb.Lineage{Attempt: 1, Step: step}); unproved != wanted {
			t.Errorf("step %d is unproved: %v", step, unproved)
		}
	}
}

func TestPruningLeavesAnArchivedCopyAndAUsersOwnAlone(t *testing.T) {
	r, archive := &Run{Folder: t.TempDir()}, filepath.Join(t.TempDir(), "kept")
	moved := prove(t, r, 2)
	fixture.Must(t, errors.Join(os.Rename(moved.Path, archive), os.Symlink(archive, moved.Path)))
	fixture.Must(t, os.CopyFS(prove(t, r, 4).Path+"-2026", os.DirFS(archive)))
	prove(t, r, 8)
	fixture.Must(t, r.Prune(1))
	expectFolders(t, r, name{1, 2, 1}, name{1, 4, 2026}, name{1, 8, 1})
	_, err := os.Stat(filepath.Join(archive, reported))
	fixture.Must(t, err)
}

func TestAProofTakesNoFolderThatHoldsOtherFiles(t *testing.T) {
	r := &Run{Folder: t.TempDir()}
	fixture.Must(t, os.MkdirAll(r.path(name{1, 4, 1}, "weights"), 0o777))
	begin(t, r, 4).End()
	if !r.has(name{1, 4, 1}, "weights") {
		t.Error("a failed proof deleted what it had not written")
	}
}

func TestADissentThatCannotBeReadIsKept(t *testing.T) {
	r := &Run{Folder: t.TempDir()}
	f := begin(t, r, 4, taken)
	fixture.Must(t, os.Mkdir(filepath.Join(f.Path, dissent), 0o777))
	_, err := f.Withdraw()
	if f.End(); err == nil || r.Prune(1) == nil {
		t.Error("it was taken for none")
	}
	expectFolders(t, r, name{1, 4, 1})
}

func TestALoopsRestartIsProvedFirstEvenIfItsCheckpointWasPruned(t *testing.T) {
	for path, wanted := range map[string]uint32{"/run/attempt-1-step-4": 4, "/out/checkpoint-4": 9} {
		newest := &api.CheckpointStatus{Attempt: 2, Step: 9, Available: true, ResumedFrom: &pb.Point{Attempt: 1, Step: 4}}
		gone := &api.CheckpointStatus{Attempt: 1, Step: 4, Grade: pb.Grade_screened, Removed: true, Path: path}
		if got := (Run{Checkpoints: []*api.CheckpointStatus{newest, gone}}).FirstToProve(newest); got.Step != wanted {
			t.Errorf("with %s pruned, step %d comes first", path, got.Step)
		}
	}
}
