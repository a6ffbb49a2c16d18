package notes

import (
	"cmp"
	"errors"
	"fmt"
	"os"

	"github.com/replayaudit/replayaudit/internal/identity"
)

// WriteLiftedHalt tells the jobs of a run, also those that cannot ask its service, that a halt is lifted.
// python/replayaudit/record/lifts.py reads it. It also notes the ledger's marks, as an agent would: none may be running,
// and a restore must not undo the operator's choice unnoticed.
func WriteLiftedHalt(folder, run, halt string, attempt, marks uint32) error {
	if label, err := identity.ReadLabel(folder); err != nil || label.Run != run {
		return cmp.Or(err, fmt.Errorf("%q is not that folder on this machine", folder))
	}
	root, err := os.OpenRoot(folder) // A host chooses what is there, and may have left links.
	if err != nil {
		return err
	}
	defer root.Close()
	if _, err := root.Lstat(fmt.Sprint("attempts/", attempt, ".shared")); err == nil {
		if file, err := root.OpenFile(fmt.Sprint("attempts/", attempt, ".marks-", marks), os.O_CREATE|os.O_EXCL|os.O_WRONLY, 0o666); err == nil {
			_ = file.Chmod(0o666) // The job touches it, against purges, and may be another user's.
			file.Close()
		}
	}
	file, err := root.Create("lifted-halt")
	if err != nil {
		return err
	}
	_, err = file.WriteString(halt)
	return errors.Join(err, file.Sync(), file.Close())
}
