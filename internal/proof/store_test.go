package proof

import (
	"testing"

	"github.com/replayaudit/replayaudit/internal/fixture"
	folders "github.com/replayaudit/replayaudit/internal/notes"
	"github.com/replayaudit/replayaudit/internal/storage"
	"github.com/replayaudit/replayaudit/internal/storage/storagetest"
)

func TestOnAStoreOnlyAFailedProofThatNobodyWorksOnIsDeleted(t *testing.T) {
	r := &Run{Folder: storagetest.New(t).URL + "/run"}
	otherNode, slower := begin(t, r, 4), begin(t, r, 4, taken)
	prove(t, r, 4)
	otherNode.End()
	fixture.Must(t, r.Prune(1))
	expectFolders(t, r, name{1, 4, 1}, name{1, 4, 2})
	slower.End()
	expectFolders(t, r, name{1, 4, 2})
}

func TestNoFailedRequestLosesADissent(t *testing.T) {
	b := storagetest.New(t)
	r := &Run{Folder: b.URL + "/run"}
	b.RefuseEachInTurn(t, func(refused func() string) {
		f, err := r.Begin(t.Context(), 1, 4)
		if err != nil {
			return
		}
		err = storage.WriteFile(f.Path+"/"+dissent, []byte("1-2-1-at-1-3"))
		if note, failed := f.Withdraw(); note != "" && failed == nil {
			f.Heard(note)
		}
		f.End()
		_ = r.Prune(1)
		b.Trouble(nil)
		if doubts, unread := folders.Doubts(r.Folder, "withdrawn"); err == nil && len(doubts) == 0 || unread != nil {
			t.Errorf("with %q refused: %v", refused(), unread)
		}
		fixture.Must(t, storage.RemoveAll(r.Folder))
	})
}
