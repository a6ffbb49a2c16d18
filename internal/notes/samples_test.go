package notes_test

import (
	"encoding/hex"
	"encoding/json"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/replayaudit/replayaudit/internal/api"
	"github.com/replayaudit/replayaudit/internal/client"
	"github.com/replayaudit/replayaudit/internal/fixture"
	"github.com/replayaudit/replayaudit/internal/identity"
	"github.com/replayaudit/replayaudit/internal/judge"
	"github.com/replayaudit/replayaudit/internal/notes"
	"github.com/replayaudit/replayaudit/internal/pb"
	"github.com/replayaudit/replayaudit/internal/storage"
)

// sample is one of tests/folders, which the library reads too.
type sample struct {
	Files map[string]string
	Found struct {
		Name, Folder, Key, Token, Run string
		HasBeen                       []string `json:"has_been"`
		NewestAttempt                 uint32   `json:"newest_attempt"`
		TrainingBegan                 uint32   `json:"training_began"`
		Vetted                        uint32
		Refused                       map[string]string
		LedgerNeeds                   *api.Held `json:"ledger_needs"`
		States                        []struct {
			Lineage *pb.Lineage
			Doubted bool
			Origins []string
		}
	}
}

func forEachSample(t *testing.T, test func(*testing.T, sample)) {
	paths, _ := filepath.Glob("../../tests/folders/*.json")
	if len(paths) == 0 {
		t.Fatal("there is no sample")
	}
	for _, path := range paths {
		var s sample
		data, err := os.ReadFile(path)
		fixture.Must(t, err)
		fixture.Must(t, json.Unmarshal(data, &s))
		t.Run(filepath.Base(path), func(t *testing.T) { test(t, s) })
	}
}

func (s sample) layOut(t *testing.T, folder string) {
	for name, text := range s.Files {
		data := []byte(text)
		if digits, isHex := strings.CutPrefix(text, "hex:"); isHex {
			data, _ = hex.DecodeString(digits)
		}
		fixture.Must(t, storage.WriteFile(filepath.Join(folder, name), data))
	}
}

// checkStates asks as another run's service does. That lets a dissent reach back to the first step, as it cannot know whether
// a second verifier has confirmed it.
func (s sample) checkStates(t *testing.T, f *notes.Folder) {
	t.Helper()
	hasDissent := slices.ContainsFunc(f.Doubts, func(d notes.Doubt) bool { return d.Dissent })
	for _, state := range s.Found.States {
		var origins []string
		for _, o := range f.OriginsOf(state.Lineage) {
			origins = append(origins, o.Run)
		}
		if _, doubted, _ := f.Against(state.Lineage); doubted != (state.Doubted || hasDissent) || !slices.Equal(origins, state.Origins) {
			t.Errorf("%v is doubted: %v, and has the origins %v", state.Lineage, doubted, origins)
		}
	}
	newest := &pb.Lineage{Attempt: s.Found.NewestAttempt, Ancestors: []*pb.Point{{Attempt: s.Found.TrainingBegan}}}
	if loss := f.Loss(s.Found.LedgerNeeds, newest); loss != nil {
		t.Error(loss.Problem)
	}
	for what, forget := range map[string]func(*api.Held){
		"its history": func(h *api.Held) { h.History = "ffff" },
		"a mark":      func(h *api.Held) { h.Count, h.Misses = h.Count-1, nil },
	} {
		held := proto.CloneOf(s.Found.LedgerNeeds)
		if forget(held); f.Loss(held, newest) == nil {
			t.Errorf("a ledger that has lost %s will do", what)
		}
	}
}

func TestGoFindsInASampleFolderWhatTheSpecificationSays(t *testing.T) {
	forEachSample(t, func(t *testing.T, s sample) {
		folder := t.TempDir()
		s.layOut(t, folder)
		want := s.Found
		token, _ := hex.DecodeString(want.Token)
		fixture.Must(t, identity.CheckMember(want.Run, &pb.Membership{Folder: want.Folder, Token: token}))
		if label, err := identity.ReadLabel(folder); err != nil || label != (identity.Label{Run: want.Run, Folder: want.Folder}) {
			t.Error(label, err)
		}
		for _, run := range append(slices.Clone(want.HasBeen), want.Name+"@"+strings.Repeat("0", 24)) {
			if was, err := notes.HasBeen(folder, run); err != nil || was != slices.Contains(want.HasBeen, run) {
				t.Error(run, was, err)
			}
		}
		if attempt, began, err := notes.ReadNewestLaunch(folder); err != nil || attempt != want.NewestAttempt || began != want.TrainingBegan {
			t.Error(attempt, began, err)
		}
		if vetted := notes.Vetted(folder, want.Run); vetted != want.Vetted || !maps.Equal(notes.Refused(folder), want.Refused) {
			t.Error(vetted, notes.Refused(folder))
		}
		noted, err := client.NotedDoubts(folder, want.Run)
		fixture.Must(t, err)
		var own []judge.Note
		for _, n := range noted {
			own = append(own, judge.Note{After: n.After, LastAttempt: n.LastAttempt, Withdrawn: n.Withdrawn, Chip: n.Chip})
		}
		for _, state := range want.States {
			_, isRefuted := s.Files[fmt.Sprintf("refuted/%d-%d", state.Lineage.Attempt, state.Lineage.Step)] // Its own ledger has that.
			if doubted := judge.New(want.Run, nil).NotesReach(own, state.Lineage); (doubted || isRefuted) != state.Doubted {
				t.Errorf("for its own service, %v is doubted: %v", state.Lineage, doubted)
			}
		}
		f := notes.Read(folder, want.Key)
		if f == nil {
			t.Fatal("the folder is not read")
		}
		s.checkStates(t, f)
	})
}
