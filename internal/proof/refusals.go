package proof

import (
	"context"
	"fmt"
	"path/filepath"

	"github.com/replayaudit/replayaudit/internal/api"
	"github.com/replayaudit/replayaudit/internal/storage"
)

// A job that refuses a proof tells the service nothing. So its reason is kept in the run's folder, and takes the place
// of the advice to try that very proof.
const (
	// refusal, in a proof's folder, has the job's reason.
	refusal = "refusal"
	// refusals, in the run's, has that of each checkpoint's last proof, if it was refused.
	refusals = "refused-proofs"

	maxReasonBytes = 1000
)

func refusalOf(folder string, attempt, step uint32) string {
	return filepath.Join(folder, refusals, fmt.Sprintf("%d-%d", attempt, step))
}

// NoteRefusal keeps the job's reason, if it has left one. If that fails, the proof is only advised again.
func (f *Folder) NoteRefusal() {
	note := refusalOf(f.run.Folder, uint32(f.name.attempt), uint32(f.name.step))
	if reason, _ := f.run.read(f.name, refusal); len(reason) > 0 {
		_ = storage.WriteFile(note, reason)
	} else if f.run.has(f.name, reported) || f.run.has(f.name, dissent) {
		_ = storage.Remove(note)
	}
}

// readRefusal gives up on storage that hangs, since a query must answer all the same.
func readRefusal(ctx context.Context, note string) string {
	read := make(chan []byte, 1)
	go func() {
		reason, _ := storage.ReadRange(note, 0, maxReasonBytes)
		read <- reason
	}()
	select {
	case reason := <-read:
		return string(reason)
	case <-ctx.Done():
		return ""
	}
}

// HeedRefusals changes the service's advice about the run in a folder. Either piece of advice may be nil.
func HeedRefusals(ctx context.Context, folder string, d *api.Doubtful, u *api.Unproved) {
	heed := func(attempt, step uint32, command, noProof *string) {
		if folder == "" || *command == "" {
			return
		}
		if reason := readRefusal(ctx, refusalOf(folder, attempt, step)); reason != "" {
			*command, *noProof = "", fmt.Sprintf("The last proof of step %d was refused, and none will pass until that is mended: %q.", step, reason)
		}
	}
	if at := d.GetToProve(); at != nil {
		heed(at.Attempt, at.Step, &d.VerifyCommand, &d.NoProof)
	}
	if c := u.GetCheckpoint(); c != nil {
		heed(c.Attempt, c.Step, &u.VerifyCommand, &u.NoProof)
	}
}
