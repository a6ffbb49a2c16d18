package notes

import (
	"cmp"
	"errors"
	"fmt"
	"os"

	"github.com/replayaudit/replayaudit/internal/identity"
)

// WriteLiftedHalt tells the jobs of a run, also those that cannot ask its service, that a halt is lifted.
// python/replayaudit/record/lifts.py reads it.
func WriteLiftedHalt(folder, run, halt string) error {
	if label, err := identity.ReadLabel(folder); err != nil || label.Run != run {
		return cmp.Or(err, fmt.Errorf("%q is not that folder on this machine", folder))
	}
	root, err := os.OpenRoot(folder) // A host chooses what is there, and may have left links.
	if err != nil {
		return err
	}
	defer root.Close()
	file, err := root.Create("lifted-halt")
	if err != nil {
		return err
	}
	_, err = file.WriteString(halt)
	return errors.Join(err, file.Sync(), file.Close())
}
