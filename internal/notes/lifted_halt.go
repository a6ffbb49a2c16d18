package notes

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"strings"

	"github.com/replayaudit/replayaudit/internal/api"
	"github.com/replayaudit/replayaudit/internal/identity"
)

// WriteLiftedHalt tells the jobs of a run, also those that cannot ask its service, that a halt is lifted.
// python/replayaudit/record/lifts.py reads it. It also notes the ledger's marks, as an agent would: none may be running,
// and a restore must not undo the operator's choice unnoticed.
func WriteLiftedHalt(folder, run, halt string, attempt uint32, held *api.Held) error {
	if label, err := identity.ReadLabel(folder); err != nil || label.Run != run {
		return cmp.Or(err, fmt.Errorf("%q is not that folder on this machine", folder))
	}
	root, err := os.OpenRoot(folder) // A host chooses what is there, and may have left links.
	if err != nil {
		return err
	}
	defer root.Close()
	if _, err := root.Lstat(fmt.Sprint("attempts/", attempt, ".shared")); err == nil {
		for _, name := range NamesOfMarks(attempt, held.Count, strings.Join(held.Ids[max(0, len(held.Ids)-1):], ""), held.History) {
			if file, err := root.OpenFile(name, os.O_CREATE|os.O_EXCL|os.O_WRONLY, 0o666); err == nil {
				_ = file.Chmod(0o666) // The job touches it, against purges, and may be another user's.
				file.Close()
			}
		}
	}
	file, err := root.Create("lifted-halt")
	if err != nil {
		return err
	}
	_, err = file.WriteString(halt)
	return errors.Join(err, file.Sync(), file.Close())
}
